"""`compression.standard_model`: the boundaries are only a lossy code, and the model is plain."""

import json
import os
import tomllib

import pytest

from fork_helpers import compute_training_ratio
from launched_run import check_success, run_farpipe
from trained_run import UNCOMPRESSED, evaluate_model, export_model, prepare_corpus, train_model

# Enough tokens per step for the default ratio to leave room for every axis and for token means.
DEFAULT_RATIO = {"compression.ratio": 8, "compression.rank": None, "compression.bits": None,
                 "compression.quantizer": None, "training.microbatch_size": 16,
                 "training.validation_microbatches": 1, "training.steps": 20}


def read_compression_settings(run_directory):
    return tomllib.loads((run_directory / "resolved_config.toml").read_text())["compression"]


def read_tensor_shapes(export_directory):
    data = (export_directory / "model.safetensors").read_bytes()
    header = json.loads(data[8:8 + int.from_bytes(data[:8], "little")])
    return {name: entry["shape"] for name, entry in header.items() if name != "__metadata__"}


def test_adamw_trains_a_plain_llama_at_the_default_ratio(tmp_path):
    prepare_corpus(tmp_path)
    settings = {**DEFAULT_RATIO, "optimizer.name": "adamw", "optimizer.learning_rate": 0.01}
    commits = train_model(tmp_path, "standard", settings)
    plain_commits = train_model(tmp_path, "plain", {**settings, **UNCOMPRESSED})
    assert read_compression_settings(tmp_path / "standard")["standard_model"]
    assert compute_training_ratio(tmp_path / "standard", step_count=20) >= 8
    loss = commits[-1]["validation_loss"]
    assert loss == pytest.approx(plain_commits[-1]["validation_loss"], 0.03)
    assert evaluate_model(tmp_path / "standard")["loss"] == loss

    export = export_model(tmp_path / "standard", tmp_path / "standard_export")
    plain_export = export_model(tmp_path / "plain", tmp_path / "plain_export")
    assert set(os.listdir(export)) == set(os.listdir(plain_export))
    assert read_tensor_shapes(export) == read_tensor_shapes(plain_export)
    assert json.loads((export / "config.json").read_text())["architectures"] == ["LlamaForCausalLM"]
    check_success(run_farpipe("generate", tmp_path / "standard", "--prompt", "GNU",
                              "--max-tokens", 2))

    # At a rate of 0, an uncompressed run validates the exported weights themselves.
    frozen = train_model(tmp_path, "frozen", {
        **settings, **UNCOMPRESSED, "data.initial_weights": str(export),
        "optimizer.learning_rate": 0, "training.steps": 1})
    assert frozen[-1]["validation_loss"] == loss


@pytest.mark.parametrize("source, target", [("adamw", "muon"), ("muon", "adamw")])
def test_exported_anchors_keep_their_basis_with_another_optimizer(tmp_path, source, target):
    prepare_corpus(tmp_path)
    commits = train_model(tmp_path, "source", {
        **DEFAULT_RATIO, "optimizer.name": source, "optimizer.learning_rate": 0.01,
        "compression.standard_model": False})
    export = export_model(tmp_path / "source", tmp_path / "export")
    frozen = train_model(tmp_path, "frozen", {
        **DEFAULT_RATIO, "data.initial_weights": str(export), "optimizer.name": target,
        "optimizer.learning_rate": 0, "training.steps": 1})
    for name in ["source", "frozen"]:
        assert read_compression_settings(tmp_path / name)["axis_aligned"] == (source == "adamw")
    assert frozen[-1]["validation_loss"] == pytest.approx(commits[-1]["validation_loss"], 1e-3)


@pytest.mark.parametrize("source, is_standard", [(UNCOMPRESSED, True), ({}, False)])
def test_trained_weights_keep_their_kind_of_model(tmp_path, source, is_standard):
    prepare_corpus(tmp_path)
    commits = train_model(tmp_path, "source", {**DEFAULT_RATIO, **source})
    export = export_model(tmp_path / "source", tmp_path / "export")
    continued = train_model(tmp_path, "continued", {
        **DEFAULT_RATIO, "data.initial_weights": str(export), "optimizer.learning_rate": 1e-4,
        "training.steps": 5})
    assert read_compression_settings(tmp_path / "continued")["standard_model"] == is_standard
    assert continued[-1]["validation_loss"] < 1.01 * commits[-1]["validation_loss"]
