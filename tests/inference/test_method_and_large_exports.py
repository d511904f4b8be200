"""Which model a run gives, and how a large one is exported."""

import json
import os
import shutil
import struct
import subprocess

import pytest

from launched_run import BINARY, REPOSITORY, check_success, run_farpipe, write_shard
from trained_run import UNCOMPRESSED, export_model, train_model

CANNOT_LOAD = "llama.cpp and vLLM cannot"
CAN_LOAD = "llama.cpp and vLLM can load the export"


def write_tokens(directory):
    (directory / "corpus").mkdir()
    write_shard(directory / "corpus/train_0.bin", list(range(400)) * 20)
    write_shard(directory / "sample.bin", list(range(399, 0, -1)) * 10)


@pytest.mark.parametrize("setting, method, message", [
    ("model.vocab_size=4096", "subspace", CANNOT_LOAD),
    ("model.vocab_size=32000", "standard model", CAN_LOAD),
    ("compression.ratio=1", "standard model, uncompressed", CAN_LOAD)])
def test_plan_and_start_name_the_method(tmp_path, setting, method, message):
    write_tokens(tmp_path)
    arguments = [REPOSITORY / "configs/fenmark.toml", "--set", setting,
                 "--set=model.layers_per_stage=[1,1]", "--set=training.microbatches=8",
                 "--set=cluster={workers=[{name='a',stage=0},{name='b',stage=1}],links=[]}",
                 f"--set=data={{train=['{tmp_path}/corpus/*'],validation=[]}}"]
    plan = ["plan", *arguments, "--predict-only", "--teraflops", 1]
    for command in [plan, *([name, *arguments, "--output", tmp_path / name, "--dry-run"]
                            for name in ["train", "launch"])]:
        [line] = [line for line in check_success(run_farpipe(*command)).stdout.splitlines()
                  if line.strip().lower().startswith("method: ")]
        assert f": {method};" in line and message in line
    name = json.loads(check_success(run_farpipe(*plan, "--json")).stdout)["method"]
    assert name == method.removesuffix(", uncompressed").replace(" ", "_")


@pytest.fixture(scope="module")
def large_run(tmp_path_factory):
    """Has 8 states of 32 MiB."""
    directory = tmp_path_factory.mktemp("large")
    write_tokens(directory)
    train_model(directory, "run", {
        **UNCOMPRESSED, "model.layers_per_stage": [1] * 8, "model.hidden_size": 128,
        "model.intermediate_size": 7000, "optimizer.name": "adamw", "training.steps": 1,
        "training.microbatches": 1, "training.validation_microbatches": 1})
    return directory / "run"


def test_export_holds_one_stage_at_a_time(large_run, tmp_path):
    # A child's peak includes that of its parent at the fork, so a small program starts it.
    script = ("import resource, subprocess, sys; subprocess.run(sys.argv[1:], check=True); "
              "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)")
    result = check_success(subprocess.run(
        ["/usr/bin/python3", "-c", script, BINARY, "export", large_run, "--output",
         tmp_path / "export"], capture_output=True, text=True))
    assert int(result.stdout.split()[-1]) << 10 < 4 * 32 << 20
    content = (tmp_path / "export/model.safetensors").read_bytes()
    [header_size] = struct.unpack_from("<Q", content)
    header = json.loads(content[8:8 + header_size])
    for stage in [0, 3, 7]:
        start, end = header[f"model.layers.{stage}.mlp.up_proj.weight"]["data_offsets"]
        weights = content[8 + header_size:][start:end]
        assert len(weights) == 4 * 128 * 7000
        assert weights in find_checkpoint(large_run, stage).read_bytes()


def find_checkpoint(run_directory, stage):
    [path] = run_directory.glob(f"state/runs/*/checkpoints/step000000001-stage{stage}-*")
    return path


def test_damaged_last_stage_leaves_no_export(large_run, tmp_path):
    path = find_checkpoint(large_run, 7)
    content = path.read_bytes()
    os.chmod(path, 0o600)
    path.write_bytes(content[:len(content) // 2] + b"damage" + content[len(content) // 2 + 6:])
    result = run_farpipe("export", large_run, "--output", tmp_path / "export")
    path.write_bytes(content)
    assert result.returncode == 1 and "no intact checkpoint of stage 7" in result.stderr
    assert not list(tmp_path.iterdir())
    export_model(large_run, tmp_path / "export", "--dtype", "bf16")


def test_evaluate_holds_one_stage_at_a_time(large_run):
    script = ("import resource, subprocess, sys; subprocess.run(sys.argv[1:], check=True); "
              "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)")
    command = ["/usr/bin/python3", "-c", script, BINARY, "evaluate", large_run, "--threads=1",
               "--data", large_run.parent / "sample.bin"]
    # With --step, all states are loaded at once.
    (evaluation, peak_kib), (expected_evaluation, all_states_peak_kib) = (
        check_success(subprocess.run(command + options, capture_output=True, text=True))
        .stdout.splitlines() for options in [[], ["--step=1"]])
    assert evaluation == expected_evaluation
    assert int(peak_kib) < int(all_states_peak_kib) - (4 * 32 << 10)


def test_evaluate_loads_the_newest_step_again_if_a_state_is_unavailable(large_run, tmp_path):
    shutil.copytree(large_run, tmp_path / "run")
    path = find_checkpoint(tmp_path / "run", 7)
    content = path.read_bytes()
    os.chmod(path, 0o600)
    path.write_bytes(content[:len(content) // 2] + b"damage" + content[len(content) // 2 + 6:])
    result = run_farpipe("evaluate", tmp_path / "run", "--data", large_run.parent / "sample.bin")
    assert result.returncode == 1 and not result.stdout
    assert "cannot load step 1, the newest in the commit logs" in result.stderr
