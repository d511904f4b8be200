"""A run keeps the tokenizer settings of its checkpoint, and takes rates that suit its weights."""

import json
import shutil
import struct
import tomllib

import pytest

from launched_run import check_success, run_farpipe
from trained_run import (PEER_PYTHON, TEXT_PATH, UNCOMPRESSED, call_client, export_model,
                         requires_transformers, train_model)

pytestmark = requires_transformers

WEIGHT_DEVIATIONS = {"llama": 0.02, "qwen2": 0.2}
SETTINGS = {**UNCOMPRESSED, "model.vocab_size": None, "model.hidden_size": None,
            "model.intermediate_size": None, "model.layers_per_stage": [1, 1], "training.steps": 1,
            "data.validation": "corpus/val_*.bin"}


def prepare_documents(directory, name, *arguments):
    """Returns the first and the last token of the training data."""
    with open(TEXT_PATH) as text:
        lines = [json.dumps({"text": document}) for document in text.read().split("\n\n")]
    (directory / "input.jsonl").write_text("\n".join(lines))
    check_success(run_farpipe("prepare", directory / "input.jsonl", "--output", directory / name,
                              "--threads", 1, *arguments))
    shard = (directory / name / "train_000000.bin").read_bytes()
    return struct.unpack("<2H", shard[1024:1026] + shard[-2:])


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("imported")
    call_client("imported_client.py", [["create_checkpoint", path / name, name, deviation]
                                       for name, deviation in WEIGHT_DEVIATIONS.items()])
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("FARPIPE_PYTHON", PEER_PYTHON)
        yield path


def check_document_tokens(directory):
    arguments = ["--tokenizer", directory / "llama/tokenizer.json"]
    assert prepare_documents(directory, "corpus", *arguments) == (256, 257)
    first_id, last_id = prepare_documents(directory, "given", *arguments, "--start-token", "",
                                          "--end-token", "<|turn|>")
    assert first_id < 256 and last_id == 258
    # A corpus passes its choice on.
    assert prepare_documents(directory, "next", "--tokenizer",
                             directory / "given/tokenizer.json") == (first_id, last_id)


def check_exports(directory):
    # The corpus has Llama's files, so each export must take those of its own checkpoint.
    (directory / "qwen2/chat_template.jinja").write_text("another template")
    for name in WEIGHT_DEVIATIONS:
        shutil.copytree(directory / name, directory / "removed")
        train_model(directory, f"run_{name}", {**SETTINGS, "data.initial_weights": "removed"})
        shutil.rmtree(directory / "removed")
        export_model(directory / f"run_{name}", directory / f"export_{name}")
    results = call_client("imported_client.py", [
        ["describe_settings", directory / f"{prefix}{name}", class_name]
        for prefix, class_name in [("", "PreTrainedTokenizerFast"), ("export_", "AutoTokenizer"),
                                   ("", "AutoTokenizer")]
        for name in WEIGHT_DEVIATIONS])
    assert results[:2] == results[2:4]
    for actual, expected in zip(results[2:4], results[4:], strict=True):
        assert (actual["ids"], actual["chat"]) == (expected["ids"], expected["chat"])
    assert results[0]["ids"][0] == 256 and results[0]["chat"][-1] == 258

    # A new model has the tokenizer, but stops at the token that ended its documents.
    train_model(directory, "scratch", {**SETTINGS, "model.vocab_size": 264, "model.hidden_size": 32,
                                       "data.train": "given/train_*.bin", "data.validation": []})
    export = export_model(directory / "scratch", directory / "export_scratch")
    assert json.loads((export / "config.json").read_text())["eos_token_id"] == 258
    # Those documents have no start token.
    assert json.loads((export / "tokenizer.json").read_text()) == {
        **json.loads((directory / "llama/tokenizer.json").read_text()), "post_processor": None}
    assert json.loads((export / "tokenizer_config.json").read_text()) == {
        **json.loads((directory / "llama/tokenizer_config.json").read_text()),
        "add_bos_token": False, "tokenizer_class": "PreTrainedTokenizerFast"}
    name = "chat_template.jinja"
    assert (export / name).read_bytes() == (directory / "llama" / name).read_bytes()


def check_default_rates(directory):
    for name, deviation in WEIGHT_DEVIATIONS.items():
        train_model(directory, f"adamw_{name}",
                    {**SETTINGS, "data.initial_weights": name, "optimizer.name": "adamw"})
        muon, adamw = [tomllib.loads((directory / run / "resolved_config.toml").read_text())
                       for run in [f"run_{name}", f"adamw_{name}"]]
        muon, adamw = muon["optimizer"], adamw["optimizer"]
        assert adamw["learning_rate"] == pytest.approx(3e-4 * deviation, rel=0.1)
        for key in ["embedding_rate_scale", "head_rate_scale", "gain_rate_scale"]:
            assert muon["learning_rate"] * muon[key] == pytest.approx(3e-4 * deviation, rel=0.1)


def test_settings_follow_the_checkpoint(directory):
    check_document_tokens(directory)
    check_exports(directory)
    check_default_rates(directory)
