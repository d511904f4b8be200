"""Imports, trains and exports a real checkpoint, such as HuggingFaceTB/SmolLM2-135M-Instruct.

FARPIPE_TEST_MODEL names its directory. The test needs about 7 GiB of memory.
"""

import json
import os
import pathlib
import struct

import pytest

from launched_run import check_success, read_json_lines, run_farpipe, write_shard, write_toml
from trained_run import PEER_PYTHON, TEXT_PATH, call_client, export_model, requires_transformers

MODEL_DIRECTORY = os.environ.get("FARPIPE_TEST_MODEL")
SEQUENCE_LENGTH = 512
SEQUENCE_COUNT = 4

pytestmark = [requires_transformers, pytest.mark.skipif(
    not MODEL_DIRECTORY, reason="FARPIPE_TEST_MODEL does not name a checkpoint's directory")]


def train_model(directory, name, settings):
    model = pathlib.Path(MODEL_DIRECTORY).absolute()
    layer_count = json.loads((model / "config.json").read_text())["num_hidden_layers"]
    write_toml(directory / "run.toml", {
        "model.layers_per_stage": [layer_count // 2, layer_count - layer_count // 2],
        "data.initial_weights": str(model), "data.train": "corpus/train_*.bin",
        "data.validation": "sample.bin", "training.sequence_length": SEQUENCE_LENGTH,
        "training.validation_microbatches": SEQUENCE_COUNT, "training.microbatches": 1,
        "training.steps": 1, "compression.ratio": 1, "checkpoint.commit_every": 100, **settings})
    check_success(run_farpipe("train", directory / "run.toml", "--output", directory / name))
    return read_json_lines(directory / name / "commits.jsonl")


def test_pretrained_model_keeps_its_loss_and_its_tokenizer(tmp_path, monkeypatch):
    monkeypatch.setenv("FARPIPE_PYTHON", PEER_PYTHON)
    check_success(run_farpipe("prepare", TEXT_PATH, "--output", tmp_path / "corpus",
                              "--tokenizer", f"{MODEL_DIRECTORY}/tokenizer.json"))
    tokens = struct.unpack_from(f"<{SEQUENCE_COUNT * SEQUENCE_LENGTH + 1}H",
                                (tmp_path / "corpus/train_000000.bin").read_bytes(), 1024)
    write_shard(tmp_path / "sample.bin", tokens)
    sequences = [tokens[first:first + SEQUENCE_LENGTH + 1]
                 for first in range(0, len(tokens) - 1, SEQUENCE_LENGTH)]
    expected_loss, expected_settings = call_client("imported_client.py", [
        ["compute_loss", MODEL_DIRECTORY, sequences],
        ["describe_settings", MODEL_DIRECTORY, "PreTrainedTokenizerFast"]])

    frozen = {"optimizer.name": "adamw", "optimizer.learning_rate": 0}
    for precision, tolerance in [("bf16", 1e-3), ("int8", 5e-3)]:
        commits = train_model(tmp_path, precision, {**frozen, "training.precision": precision})
        assert commits[-1]["validation_loss"] == pytest.approx(expected_loss, rel=tolerance)

    for optimizer in ["muon", "adamw"]:
        commits = train_model(tmp_path, optimizer, {
            "optimizer.name": optimizer, "optimizer.warmup_steps": 0, "training.steps": 3,
            "training.microbatches": 16, "compression.ratio": 8})
        assert commits[-1]["validation_loss"] < expected_loss, optimizer

    export = export_model(tmp_path / "adamw", tmp_path / "export")
    loss, settings = call_client("imported_client.py", [
        ["compute_loss", export, sequences], ["describe_settings", export]])
    assert loss == pytest.approx(commits[-1]["validation_loss"], rel=5e-3)
    assert settings == expected_settings
