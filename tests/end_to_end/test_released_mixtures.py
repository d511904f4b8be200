"""Directories in which a copy has mixed two runs of release 0.3.1 are refused, not migrated.

To write the archives, run this file with FARPIPE_BINARY naming that release.
"""

import pathlib
import shutil
import tarfile
import tempfile

import pytest
from disk_faults import DiskFaults
from fork_helpers import train
from launched_run import LaunchedRun, check_success, read_tree, run_farpipe
from released_layouts import SETTINGS, get_archive_path

# The original run's step count, each fork's step and step count, and the destination of the copy.
# The backup is taken before the last fork. A segment of the commit log has 256 steps.
MIXTURES = {"earlier-fork": (5, [(5, 7), (5, 9)], "train"),
            "abandoned-fork": (5, [(5, 260), (5, 10)], "backup"),
            "two-segments": (513, [(200, 205)], "backup"),
            "stopped-fork": (260, [(200, 300)], "backup")}
# The last fork is killed before this step, so its training.steps also covers the abandoned ones.
KILL_STEPS = {"stopped-fork": 210}


def write_archive(run, name):
    step_count, forks, destination = MIXTURES[name]
    run.configure([], {**SETTINGS, "model.layers_per_stage": [1], "training.microbatches": 1,
                       "training.steps": step_count, "training.validate_every": 1000,
                       "checkpoint.snapshot_every": 100})
    paths = {key: run.directory / key for key in ["train", "backup"]}
    check_success(train(run))
    for index, (fork_step, step_count) in enumerate(forks):
        if index == len(forks) - 1:
            shutil.copytree(paths["train"], paths["backup"])
        faults = DiskFaults(run.directory)
        if name in KILL_STEPS:
            faults.set_rules(f"create step{KILL_STEPS[name]:09} kill 0")
        with faults.patch_environment():
            result = train(run, settings={"training.steps": step_count},
                           arguments=["--fork-at", fork_step])
        assert (result.returncode != 0) == (name in KILL_STEPS), result.stderr
    mixed_directory = paths.pop(destination)
    shutil.copytree(*paths.values(), mixed_directory, dirs_exist_ok=True)
    with tarfile.open(get_archive_path(f"mixed-{name}"), "w:xz") as archive:
        archive.add(mixed_directory, "train")
        for entry in ["config.toml", "train.bin", "val.bin"]:
            archive.add(run.directory / entry, entry)


@pytest.mark.parametrize("name, removed_pattern", [
    ("earlier-fork", "parents"), ("earlier-fork", "fork-*"), ("abandoned-fork", "parents"),
    ("two-segments", None), ("two-segments", "parents"), ("stopped-fork", "parents")])
def test_a_mixed_directory_is_refused_unchanged(run, name, removed_pattern):
    """The user may have removed parents/, and release 0.3.0 wrote no fork marker."""
    with tarfile.open(get_archive_path(f"mixed-{name}")) as archive:
        archive.extractall(run.directory)
    directory = run.directory / "train"
    for path in list(directory.rglob(removed_pattern)) if removed_pattern else []:
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()
    files = read_tree(directory)
    for result in [train(run), run_farpipe("evaluate", directory),
                   run_farpipe("export", directory, "--output", run.directory / "export")]:
        assert result.returncode == 1 and "mixes two runs" in result.stderr
    assert read_tree(directory) == files


if __name__ == "__main__":
    for mixture_name in MIXTURES:
        with tempfile.TemporaryDirectory() as temporary_directory:
            write_archive(LaunchedRun(pathlib.Path(temporary_directory)), mixture_name)
