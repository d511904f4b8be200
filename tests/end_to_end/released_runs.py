"""Runs that a released build wrote and left unfinished, one archive per run in fixtures/.

To add the archives of a release, run this file with FARPIPE_BINARY naming that build, and with the
release's version as the argument. Never regenerate the archives of an earlier release.
"""

import json
import os
import pathlib
import shutil
import signal
import sys
import tarfile
import tempfile

from launched_run import (RVQ_SETTINGS, LaunchedRun, check_success, create_workers,
                          read_json_lines, remove_times, run_farpipe)

FIXTURE_DIRECTORY = pathlib.Path(__file__).parent / "fixtures"
SMALL_MODEL = {"model.hidden_size": 16, "model.intermediate_size": 16, "compression.rank": 8,
               "model.layers_per_stage": [1, 1], "training.steps": 40, "training.microbatches": 3,
               "checkpoint.keep_last": 1, "checkpoint.snapshot_every": 100}
ADAMW = {"optimizer.name": "adamw", "optimizer.learning_rate": 0.003}
# The definition of such a run is 64 bytes longer than the same one without the weights' digest.
INITIAL_WEIGHTS = {"data.initial_weights": "initial", "training.seed": 2}
# The command and the settings of each run. None removes a setting.
RUNS = {
    "train-muon-default_codec": ("train", {
        "model.hidden_size": 32, "training.sequence_length": 128, "compression.ratio": 4,
        "compression.quantizer": None, "compression.rank": None, "compression.bits": None}),
    "train-adamw-rvq": ("train", {**ADAMW, **RVQ_SETTINGS}),
    "train-uncompressed-delay": ("train", {
        "compression.ratio": 1, "compression.quantizer": None, "compression.rank": None,
        "compression.bits": None, "training.update_delay": 1}),
    "train-initial_weights": ("train", INITIAL_WEIGHTS),
    "launch-muon-scalar": ("launch", {}),
    "launch-adamw-rvq-initial_weights": ("launch", {**ADAMW, **RVQ_SETTINGS, **INITIAL_WEIGHTS}),
}


def configure_run(run, settings):
    run.configure(create_workers([2, 1]), {**SMALL_MODEL, **settings})
    lines = [line for line in run.config_path.read_text().splitlines(True) if "= null" not in line]
    run.config_path.write_text("".join(lines))


def write_unfinished_run(run, command):
    """Kills `train`, or interrupts `launch`, soon after its first commits."""
    commits_path = run.directory / "output" / "commits.jsonl"
    process = run.start_process([command, run.config_path, "--output", commits_path.parent],
                                run.log_path)
    while len(read_json_lines(commits_path)) < 8:
        assert process.poll() is None, run.log_path.read_text()
    process.send_signal(signal.SIGKILL if command == "train" else signal.SIGINT)
    process.wait()
    return len(read_json_lines(commits_path)) < SMALL_MODEL["training.steps"] - 8


def write_archive(path, directory, command, settings):
    run = LaunchedRun(directory)
    names = ["config.toml", "train.bin", "val.bin", "output", "expected_commits.json",
             "model/model.safetensors"]
    if "data.initial_weights" in settings:
        configure_run(run, {"training.steps": 2})
        check_success(run_farpipe("train", run.config_path, "--output", directory / "first"))
        check_success(run_farpipe("export", directory / "first", "--output", directory / "initial"))
        names.append("initial")
    configure_run(run, settings)
    while not write_unfinished_run(run, command):
        shutil.rmtree(directory / "output")
    commits = run.compute_reference_commits(SMALL_MODEL["training.steps"])
    (directory / "expected_commits.json").write_text(json.dumps(remove_times(commits)))
    run_farpipe("export", directory / "output", "--output", directory / "model")

    def filter_entry(entry):
        is_excluded = os.path.basename(entry.name) in ("secret", "tensorboard", "output.log")
        return None if is_excluded else entry

    with tarfile.open(path, "w:xz") as archive:
        for name in names:
            if (directory / name).exists():
                archive.add(directory / name, name, filter=filter_entry)


if __name__ == "__main__":
    for name, (command, settings) in RUNS.items():
        with tempfile.TemporaryDirectory() as directory:
            write_archive(FIXTURE_DIRECTORY / f"{name}-{sys.argv[1]}.tar.xz",
                          pathlib.Path(directory), command, settings)
