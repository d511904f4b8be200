"""A subspace export is fine-tuned in transformers, and a run uses or refuses each tensor."""

import json
import shutil

import numpy
import pytest

import test_initial_weights
from launched_run import read_json_lines
from test_added_tokens import update_json
from test_initial_weights import SUBSPACE, TUNING
from trained_run import (PROJECTED, VOCAB_SIZE, call_client, evaluate_model, export_model,
                         prepare_corpus, requires_transformers, run_training, train_model)

directory = test_initial_weights.directory
SUBSPACE_PREFIX = "model.subspaces."


@pytest.fixture(autouse=True, params=[SUBSPACE_PREFIX, ""], ids=["current_names", "earlier_names"])
def select_tensor_names(request, monkeypatch):
    """Earlier releases exported the projectors and the anchors without a prefix."""
    monkeypatch.setitem(globals(), "SUBSPACE_PREFIX", request.param)


def read_tensors(export):
    """Omits the prefix of the projectors and the anchors."""
    content = (export / "model.safetensors").read_bytes()
    start = 8 + int.from_bytes(content[:8], "little")
    return {name.removeprefix("model.subspaces."): numpy.frombuffer(
                content[start:][slice(*entry["data_offsets"])], "<f4").reshape(entry["shape"])
            for name, entry in json.loads(content[8:start]).items() if name != "__metadata__"}


def write_tensors(export, tensors):
    header, content = {}, b""
    for name, tensor in tensors.items():
        if name.startswith(("projectors.", "anchors.")):
            name = SUBSPACE_PREFIX + name
        header[name] = {"dtype": "F32", "shape": tensor.shape,
                        "data_offsets": [len(content), len(content) + 4 * tensor.size]}
        content += tensor.astype("<f4").tobytes()
    text = json.dumps(header).encode()
    (export / "model.safetensors").write_bytes(len(text).to_bytes(8, "little") + text + content)


def copy_export(directory, destination, edits):
    """Each edit maps a tensor to its new value, or to None."""
    tensors = read_tensors(shutil.copytree(directory / "export", destination))
    tensors.update({name: edit(tensors.get(name)) for name, edit in edits.items()})
    write_tensors(destination,
                  {name: value for name, value in tensors.items() if value is not None})
    return destination


def create_settings(weights, vocab_size=VOCAB_SIZE):
    return {**TUNING, **SUBSPACE, "data.initial_weights": str(weights),
            "model.vocab_size": vocab_size}


def check_loss_is_kept(directory, commits, tolerance=0.005):
    expected = read_json_lines(directory / "run/commits.jsonl")[-1]["validation_loss"]
    assert commits[0]["validation_loss"] == pytest.approx(expected, rel=tolerance)


def append_mean_rows(table):
    return numpy.vstack([table, numpy.tile(table.mean(0), (8, 1))])


@pytest.mark.parametrize("name, edit", [
    ("projectors.0", lambda tensor: tensor[::-1]),
    ("projectors.0", lambda tensor: 1.02 * tensor),
    ("projectors.0", lambda tensor: tensor[1:]),
    ("projectors.0", lambda tensor: None),
    ("projectors.extra", lambda _: numpy.eye(4)),
    ("anchors.1.expansion", lambda tensor: tensor + 0.002),
    ("anchors.1.expansion", lambda tensor: None),
    ("anchors.1.weight", lambda tensor: None),
    ("anchors.2.weight", lambda _: numpy.ones((VOCAB_SIZE, 16))),
    ("v_head.summary.weight", lambda _: numpy.ones((1, 32)))])
def test_tensor_that_the_run_would_not_use_is_refused_by_name(directory, tmp_path, name, edit):
    weights = copy_export(directory, tmp_path / "weights", {name: edit})
    result = run_training(directory, tmp_path.name, create_settings(weights))
    assert result.returncode == 1 and f"tensor {name} " in result.stderr, result.stderr


@pytest.mark.parametrize("dtype", ["fp32", "bf16"])
@pytest.mark.parametrize("has_codec_states", [True, False])
def test_unchanged_export_keeps_its_loss(directory, tmp_path, dtype, has_codec_states):
    weights = export_model(directory / "run", tmp_path / "weights", "--dtype", dtype)
    path = weights if has_codec_states else weights / "model.safetensors"
    check_loss_is_kept(directory, train_model(directory, tmp_path.name, create_settings(path)))


def test_changed_projector_is_used_without_codec_states(directory, tmp_path):
    weights = copy_export(directory, tmp_path / "weights",
                          {"projectors.0": lambda tensor: tensor[::-1]})
    (weights / "codec_states.safetensors").unlink()
    train_model(directory, tmp_path.name, create_settings(weights))
    given, used = (read_tensors(path)["projectors.0"] for path in
                   [weights, export_model(directory / tmp_path.name, tmp_path / "export")])
    assert abs(given @ given.T - used @ used.T).max() < 0.01


def test_added_vocabulary_rows_keep_the_trained_anchors(directory, tmp_path):
    """The module of a 0.3.1 export resizes only the embedding and the head."""
    weights = copy_export(directory, tmp_path / "weights", {
        "model.embed_tokens.weight": append_mean_rows, "lm_head.weight": append_mean_rows})
    update_json(weights / "config.json", {"vocab_size": VOCAB_SIZE + 8})
    train_model(directory, tmp_path.name, create_settings(weights, VOCAB_SIZE + 8))
    export = export_model(directory / tmp_path.name, tmp_path / "export")
    expected = append_mean_rows(read_tensors(weights)["anchors.1.weight"])
    assert abs(read_tensors(export)["anchors.1.weight"] - expected).max() < 1e-6


@requires_transformers
def test_export_is_an_ordinary_transformers_model(directory, tmp_path, monkeypatch):
    monkeypatch.setenv("HF_MODULES_CACHE", str(tmp_path / "modules"))
    export = directory / "export"
    frozen_names, base_errors, *resize_errors = call_client("subspace_client.py", [
        ["list_frozen_tensors", export], ["compute_base_model_errors", export],
        ["resize_model", export, tmp_path / "random", VOCAB_SIZE + 8, False],
        ["resize_model", export, tmp_path / "mean", VOCAB_SIZE + 8, True]])
    assert frozen_names == ["model.subspaces.anchors.1.expansion", "model.subspaces.projectors.0"]
    assert max(base_errors + resize_errors) < 1e-5
    settings = create_settings(tmp_path / "mean", VOCAB_SIZE + 8)
    check_loss_is_kept(directory, train_model(directory, "resized", settings))


@requires_transformers
def test_export_resumes_and_serves_concurrent_requests(tmp_path, monkeypatch):
    """The last stage has no layer, so its boundary follows the last one."""
    monkeypatch.setenv("HF_MODULES_CACHE", str(tmp_path / "modules"))
    sequences = prepare_corpus(tmp_path)
    train_model(tmp_path, "run", {**SUBSPACE, **PROJECTED, "model.layers_per_stage": [1, 1, 0]})
    export = export_model(tmp_path / "run", tmp_path / "export")
    loss, *errors = call_client("subspace_client.py", [
        ["compute_loss", export, sequences], ["compute_concurrency_error", export],
        ["compute_resumption_error", export, tmp_path / "saved"]])
    assert loss == pytest.approx(evaluate_model(tmp_path / "run")["loss"], rel=0.002)
    assert errors == pytest.approx([0, 0], abs=1e-5)
