"""The optimizers stay accurate with fresh moments and with vanished ones."""

import array
import json
import statistics

import pytest

from launched_run import check_success, run_farpipe, write_shard
from trained_run import UNCOMPRESSED, export_model, prepare_corpus, train_model


def read_matrix(directory, step):
    export = export_model(directory / "run", directory / f"export{step}", "--step", step)
    content = (export / "model.safetensors").read_bytes()
    offset = 8 + int.from_bytes(content[:8], "little")
    begin, end = json.loads(content[8:offset])["model.layers.0.mlp.up_proj.weight"]["data_offsets"]
    return array.array("f", content[offset + begin:offset + end])


def test_fork_to_adamw_corrects_the_bias_of_its_new_moments(tmp_path):
    prepare_corpus(tmp_path)
    train_model(tmp_path, "run", {**UNCOMPRESSED, "optimizer.weight_decay": 0,
                                  "optimizer.warmup_steps": 0, "optimizer.decay_fraction": 0})
    check_success(run_farpipe(
        "fork", tmp_path / "run", "--fork-at=40", "--set=training.steps=41",
        "--set=optimizer={name='adamw',learning_rate=0.001}"))
    check_success(run_farpipe("train", tmp_path / "run.toml", "--output", tmp_path / "run"))
    changes = [abs(new - old) for old, new in zip(read_matrix(tmp_path, 40),
                                                  read_matrix(tmp_path, 41))]
    assert statistics.median(changes) == pytest.approx(0.001, rel=0.02)
    assert 'precision = "bf16"' in (tmp_path / "run/resolved_config.toml").read_text()


def test_converged_muon_run_keeps_its_weights(tmp_path):
    write_shard(tmp_path / "constant.bin", [3] * 9000)
    commits = train_model(tmp_path, "run", {
        **UNCOMPRESSED, "data.train": "constant.bin", "data.validation": [], "training.steps": 1000,
        "training.microbatches": 1, "model.vocab_size": 64, "model.hidden_size": 64,
        "model.intermediate_size": 64, "model.num_attention_heads": 1,
        "model.layers_per_stage": [1, 1], "checkpoint.commit_every": 100})
    assert commits[-1]["loss"] < 0.001 and max(map(abs, read_matrix(tmp_path, 1000))) < 10
