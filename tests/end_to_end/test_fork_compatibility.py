"""Forks and data of release 0.3.0, and the loss warning after a fork of the data.

To write the archives in fixtures/codec_forks/, run this file with FARPIPE_BINARY naming 0.3.0.
"""

import os
import pathlib
import random
import shutil
import tarfile
import tempfile

import pytest
from fork_helpers import WorkerGroup, read_commits, train
from launched_run import (ENDLESS_RUN, FIXED_STAGES, LaunchedRun, check_success, wait_until,
                          write_shard)
from released_runs import FIXTURE_DIRECTORY, configure_run
from run_layout import list_checkpoint_paths

# The settings of the parent, and the changes of its fork at step 2.
STORED_FORKS = {
    "precision": ({"training.update_delay": 1, "training.precision": "int8",
                   "compression.quantizer": "transform", "compression.standard_model": False,
                   "compression.weighted_axes": True}, {"training.precision": "bf16"}),
    "scalar": ({"model.hidden_size": 32, "training.sequence_length": 256, "compression.ratio": 3,
                "compression.quantizer": "scalar", "compression.rank": None,
                "compression.bits": None}, {"compression.ratio": 5}),
    "bits": ({"model.hidden_size": 32, "training.sequence_length": 256, "compression.ratio": 5,
              "compression.quantizer": "scalar", "compression.rank": None,
              "compression.bits": None}, {"compression.bits": 3})}


def get_archive_path(name):
    return FIXTURE_DIRECTORY / "codec_forks" / f"{name}-0.3.0.tar.xz"


def write_archive(run, name):
    """Omits the fork's checkpoints, so that it has only its origin and its commit log."""
    configure_run(run, {**STORED_FORKS[name][0], "training.steps": 2})
    check_success(train(run))
    check_success(train(run, settings={**STORED_FORKS[name][1], "training.steps": 5},
                        arguments=["--fork-at", 2]))
    paths = sorted(run.directory.glob("train/**/checkpoints/step00000000[345]-*"))
    (run.directory / "expected_path").write_text(str(paths[-1].relative_to(run.directory)))
    for path in paths:
        path.unlink()
    shutil.rmtree(run.directory / "train/tensorboard")
    with tarfile.open(get_archive_path(name), "w:xz") as archive:
        for entry in ["config.toml", "train.bin", "val.bin", "train", "expected_path"]:
            archive.add(run.directory / entry, entry)


@pytest.mark.parametrize("name", STORED_FORKS)
def test_stored_fork_replays_from_its_origin(run, name):
    with tarfile.open(get_archive_path(name)) as archive:
        archive.extractall(run.directory)
    expected = read_commits(run.directory / "train")
    check_success(train(run))
    assert read_commits(run.directory / "train") == expected
    # A checkpoint's name has its digest.
    expected_name = pathlib.Path((run.directory / "expected_path").read_text()).name
    assert expected_name in [path.name for path in list_checkpoint_paths(run.directory / "train")]


def test_new_worker_joins_a_run_whose_data_a_new_run_refuses(run):
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES,
                              "data.train": ["train.bin", "copy.bin"]})
    shutil.copy(run.directory / "train.bin", run.directory / "copy.bin")
    shutil.copy(run.directory / "train.bin", run.directory / "link-0.bin")
    os.link(run.directory / "link-0.bin", run.directory / "link-1.bin")
    repeated_option = f"--set=data.train={run.directory}/link-*.bin"
    assert "twice" in train(run, arguments=[repeated_option]).stderr
    group.start("a", 0)
    group.start("b", 1)
    group.wait_for_step("a", 2)
    group.start("c", 0, repeated_option, is_refused=True)  # Does not wait for its address.
    wait_until(lambda: group.processes["c"].poll() is not None or group.read_commits("c"),
               "c exits or commits a step")
    assert group.processes["c"].poll() is None


def test_fork_of_the_data_resets_the_loss_creep_warning(run):
    configure_run(run, {"training.steps": 100, "training.microbatches": 1,
                        "training.validate_every": 0, "checkpoint.commit_every": 50})
    write_shard(run.directory / "constant.bin", [1] * 20000)
    write_shard(run.directory / "random.bin", random.Random(1).choices(range(32), k=50000))
    check_success(train(run, settings={"data.train": [f"{run.directory}/constant.bin"]}))
    result = check_success(train(run, fork_step=100, settings={
        "training.steps": 300, "data.train": [f"{run.directory}/random.bin"]}))
    commits = read_commits(run.directory / "train")
    assert commits[-1]["loss"] > 2 * commits[99]["loss"]
    assert "the training loss has crept up" not in result.stderr


if __name__ == "__main__":
    for fork_name in STORED_FORKS:
        with tempfile.TemporaryDirectory() as directory:
            write_archive(LaunchedRun(pathlib.Path(directory)), fork_name)
