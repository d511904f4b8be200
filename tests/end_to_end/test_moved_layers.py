"""Forks that change model.layers_per_stage."""

import json
import struct

import pytest

from launched_run import (check_success, create_workers, generate_tokens, read_json_lines,
                          read_tree, remove_times, run_farpipe, write_shard)
from trained_run import UNCOMPRESSED, export_model, prepare_corpus, train_model

SETTINGS = {**UNCOMPRESSED, "model.layers_per_stage": [1, 3, 1], "training.steps": 14,
            "optimizer.clip_norm": 0}
MOVE = "--set=model.layers_per_stage=[0,1,4]"


def run_trainer(run, name):
    check_success(run_farpipe("train", run.config_path, "--output", run.directory / name,
                              "--threads", 1))
    return remove_times(read_json_lines(run.directory / name / "commits.jsonl"))


def fork_run(run, source_name, name, step, *arguments):
    return run_farpipe("fork", run.directory / source_name, "--fork-at", step, "--output",
                       run.directory / name, *arguments)


def read_tensors(directory):
    content = (directory / "model.safetensors").read_bytes()
    [size] = struct.unpack_from("<Q", content)
    return {name: content[8 + size:][slice(*entry["data_offsets"])]
            for name, entry in json.loads(content[8:8 + size]).items() if "shape" in entry}


def measure_update_error(run, name, expected_name, step):
    """Returns the relative error of the change of all weights in `step`."""
    def read_values(run_name, export_step):
        tensors = read_tensors(export_model(
            run.directory / run_name, run.directory / f"{run_name}{export_step}", "--step",
            export_step))
        return memoryview(b"".join(tensors[key] for key in sorted(tensors))).cast("f")

    before = read_values(expected_name, step - 1)
    assert read_values(name, step - 1) == before
    actual, expected = read_values(name, step), read_values(expected_name, step)
    return (sum((left - right) ** 2 for left, right in zip(actual, expected))
            / sum((left - right) ** 2 for left, right in zip(before, expected))) ** 0.5


@pytest.mark.parametrize("settings", [
    {}, {"optimizer.name": "adamw", "training.update_delay": 1, "training.skip_batches": [3, 4]}])
def test_weights_moments_and_data_position_move(run, settings):
    """Only the rounding at the boundaries differs from the unbroken run."""
    run.configure([], {**SETTINGS, **settings, "checkpoint.keep_last": 5,
                       "training.precision": "bf16", "optimizer.gradient_bits": 15})
    expected = run_trainer(run, "source")
    tree = read_tree(run.directory / "source")
    for _ in range(2):
        check_success(fork_run(run, "source", "moved", 10, MOVE))
    assert read_tree(run.directory / "source") == tree
    commits = run_trainer(run, "moved")
    assert commits[:9] == expected[:9] and commits[10]["digest"] != expected[10]["digest"]
    assert [commit["loss"] for commit in commits] == pytest.approx(
        [commit["loss"] for commit in expected], rel=2e-3)
    assert measure_update_error(run, "moved", "source", 11) < 0.1
    assert "layers_per_stage = [0, 1, 4]" in (
        run.directory / "moved/resolved_config.toml").read_text()
    check_success(run_farpipe("verify", run.directory / "moved"))


def test_cluster_continues_a_compressed_run_with_moved_layers(run):
    run.configure(create_workers([1, 2, 1]), {
        **SETTINGS, "compression.standard_model": True, "compression.quantizer": "transform",
        "compression.ratio": 2, "training.sequence_length": 64})
    source = run_trainer(run, "source")
    for name in ["launch", "reference"]:
        check_success(fork_run(run, "source", name, 5, MOVE))
    assert run.launch() == 0
    assert remove_times(run.read_commits()) == run_trainer(run, "reference")
    assert run.read_commits()[-1]["loss"] == pytest.approx(source[-1]["loss"], rel=0.02)
    check_success(run_farpipe("verify", run.output_directory))
    # A rollback to the origin keeps the moved layers, and they can move back.
    check_success(run_farpipe("fork", run.output_directory, "--fork-at", 5, "--force"))
    assert run.launch() == 0
    assert remove_times(run.read_commits()) == run_trainer(run, "reference")
    check_success(fork_run(run, "launch", "back", 5, "--set=model.layers_per_stage=[1,3,1]"))
    assert ([commit["loss"] for commit in run_trainer(run, "back")]
            == [commit["loss"] for commit in source])


@pytest.mark.parametrize("step", [6, 7])
def test_layers_move_in_a_fork_with_other_data(run, step):
    """Step 6 is the first one of that fork."""
    run.configure([], {**SETTINGS, "checkpoint.keep_last": 14, "training.steps": 5})
    run_trainer(run, "source")
    write_shard(run.directory / "other.bin", generate_tokens(5000, seed=3))
    check_success(run_farpipe("fork", run.directory / "source", "--set=training.steps=10",
                              f'--set=data.train=["{run.directory}/other.bin"]'))
    result = run_farpipe("fork", run.directory / "source", MOVE, "--output", run.directory / "new")
    assert result.returncode == 1 and "--fork-at 5" in result.stderr
    expected = run_trainer(run, "source")
    check_success(fork_run(run, "source", "moved", step, MOVE))
    assert [commit["loss"] for commit in run_trainer(run, "moved")] == pytest.approx(
        [commit["loss"] for commit in expected], rel=5e-3)
    check_success(run_farpipe("verify", run.directory / "moved"))


def test_moved_run_keeps_its_tokenizer(tmp_path):
    prepare_corpus(tmp_path)
    train_model(tmp_path, "source", {**SETTINGS, "training.steps": 3})
    check_success(run_farpipe("fork", tmp_path / "source", MOVE, "--set=training.steps=4",
                              "--output", tmp_path / "moved"))
    expected = (tmp_path / "corpus/tokenizer.model").read_bytes()
    assert (export_model(tmp_path / "moved", tmp_path / "origin")
            / "tokenizer.model").read_bytes() == expected
    assert len(train_model(tmp_path, "moved", {**SETTINGS, "training.steps": 3})) == 4
    assert (export_model(tmp_path / "moved", tmp_path / "final")
            / "tokenizer.model").read_bytes() == expected


def test_impossible_moves_are_refused(run):
    run.configure([], {"model.layers_per_stage": [1, 3, 1], "training.steps": 2})
    run_trainer(run, "subspace")
    run.configure([], {**SETTINGS, "training.steps": 2})
    run_trainer(run, "source")
    results = [
        ("of a subspace model", fork_run(run, "subspace", "moved", 2, MOVE)),
        ("needs --output", run_farpipe("fork", run.directory / "source", MOVE)),
        ("from step 2", fork_run(run, "source", "moved", 1, MOVE)),
        ("cannot change the model",
         fork_run(run, "source", "moved", 2, MOVE, "--set=model.intermediate_size=48")),
        *((message, fork_run(run, "source", "moved", 2, f"--set=model.layers_per_stage={layers}"))
          for message, layers in [("5 layers in 3 stages", [2, 3]), ("5 layers in 3", [1, 1, 1]),
                                  ("layers_per_stage", [2, 0, 3])])]
    for message, result in results:
        assert result.returncode == 1 and message in result.stderr
    assert not (run.directory / "moved").exists()
