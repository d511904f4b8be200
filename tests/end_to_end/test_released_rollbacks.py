"""Unfinished runs of release 0.3.0 with pins and a rollback continue with that release's digests.

To write the archives in fixtures/rollbacks/, run this file with FARPIPE_BINARY naming 0.3.0. The
runs have its default precision and compression, of which 0.3.1 changed the latter.
"""

import json
import pathlib
import shutil
import signal
import tarfile
import tempfile

import pytest
from fork_helpers import evaluate, fork_directory, list_pins, read_commits, read_runs
from launched_run import LaunchedRun, check_success, run_farpipe, wait_until
from released_runs import FIXTURE_DIRECTORY, configure_run

SETTINGS = {"training.steps": 20, "training.sequence_length": 256, "checkpoint.snapshot_every": 10,
            "compression.ratio": 3, "compression.quantizer": None, "compression.rank": None,
            "compression.bits": None}
# Muon selects the subspace method and int8, and AdamW a standard model and bf16.
OPTIMIZERS = {"launch": "muon", "train": "adamw"}
ROLLBACK = ["--fork-at=10", "--set=training.seed=2", "--set=training.steps=40"]


def get_archive_path(command):
    return FIXTURE_DIRECTORY / "rollbacks" / f"{command}-0.3.0.tar.xz"


def list_arguments(command, output):
    return [command, output.parent / "config.toml", "--output", output, "--threads", 1,
            *(["--no-pin"] if command == "launch" else [])]


def write_archive(run, command):
    """Pins steps 10 and 20, rolls back to 10, and ends the fork soon after step 22."""
    configure_run(run, {**SETTINGS, "optimizer.name": OPTIMIZERS[command]})
    output, finished = run.directory / "output", run.directory / "finished"
    check_success(run_farpipe(*list_arguments(command, output)))
    check_success(run_farpipe("pin", output, "--step", "10,20"))
    expected = {"abandoned": read_commits(output)}
    process = run.start_process([*list_arguments(command, output), *ROLLBACK], run.log_path)
    wait_until(lambda: len(read_commits(output)) >= 22, "the fork has committed step 22")
    process.send_signal(signal.SIGKILL if command == "train" else signal.SIGINT)
    process.wait()
    assert len(read_commits(output)) < 30
    shutil.copytree(output, finished)
    check_success(run_farpipe(*list_arguments(command, finished), *ROLLBACK))
    expected["commits"] = read_commits(finished)
    (run.directory / "expected.json").write_text(json.dumps(expected))

    def filter_entry(entry):
        is_excluded = pathlib.Path(entry.name).name in ("secret", "output.log", "events.jsonl")
        return None if is_excluded else entry

    with tarfile.open(get_archive_path(command), "w:xz") as archive:
        for name in ["config.toml", "train.bin", "val.bin", "output", "expected.json"]:
            archive.add(run.directory / name, name, filter=filter_entry)


@pytest.mark.parametrize("command", OPTIMIZERS)
def test_rollback_continues_and_its_pins_remain_usable(tmp_path, command):
    with tarfile.open(get_archive_path(command)) as archive:
        archive.extractall(tmp_path)
    output = tmp_path / "output"
    expected = json.loads((tmp_path / "expected.json").read_text())
    check_success(run_farpipe("verify", output))
    check_success(run_farpipe(*list_arguments(command, output)))
    assert len(read_runs(output)) == 2
    assert read_commits(output) == expected["commits"]
    check_success(run_farpipe("verify", output))
    assert "step 10: stages 0 1, pinned" in list_pins(output)
    abandoned_pin = evaluate(output, "--run", 0, "--step", 20, "--data", tmp_path / "val.bin")
    assert abandoned_pin["digest"] == expected["abandoned"][19]["digest"]
    # A fork at the pinned origin with the first run's settings repeats that run.
    fork_directory(output, 10, {"training.seed": 1, "training.steps": 20})
    check_success(run_farpipe(*list_arguments(command, output)))
    assert [commit["loss"] for commit in read_commits(output)] == [
        commit["loss"] for commit in expected["abandoned"]]


if __name__ == "__main__":
    for command_name in OPTIMIZERS:
        get_archive_path(command_name).parent.mkdir(exist_ok=True)
        with tempfile.TemporaryDirectory() as directory:
            write_archive(LaunchedRun(pathlib.Path(directory)), command_name)
