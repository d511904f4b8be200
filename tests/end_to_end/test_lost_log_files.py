"""Commands and starts find the last commit although the log's last file is lost (M410)."""

import shutil

import pytest
from fork_helpers import evaluate, list_pins, read_commits, train, train_commits
from launched_run import check_success
from run_layout import get_commit_directory, remove_log_copies
from test_damaged_files import SMALLEST_MODEL


def train_rollback(run):
    """Returns the commits of a run of 20 steps, and those of its fork from step 10 to step 30."""
    run.configure([], {**SMALLEST_MODEL, "training.steps": 20, "checkpoint.snapshot_every": 10})
    abandoned_commits = train_commits(run)
    list_pins(run.directory / "train", "--step", 20)
    return abandoned_commits, train_commits(run, fork_step=10, settings={"training.steps": 30})


@pytest.mark.parametrize("is_missing", [False, True], ids=["empty", "missing"])
def test_the_copies_stand_in_for_lost_log_files(run, is_missing):
    abandoned_commits, commits = train_rollback(run)
    directory = run.directory / "train"
    for path in list(directory.glob("state/runs/*/commits/*.log")):
        path.unlink()
        if not is_missing:
            path.touch()
    assert evaluate(directory)["digest"] == commits[-1]["digest"]
    output = check_success(train(run)).stdout
    assert "resuming after step 30" in output and "replaying" not in output
    assert read_commits(directory) == commits
    assert (evaluate(directory, "--run", 0, "--step", 20)["digest"]
            == abandoned_commits[-1]["digest"])


def test_a_reader_rebuilds_the_last_commit_if_the_copies_are_lost_too(run):
    _, commits = train_rollback(run)
    directory = run.directory / "train"
    shutil.rmtree(get_commit_directory(directory / "state"))
    remove_log_copies(directory)
    assert evaluate(directory)["digest"] == commits[-1]["digest"]
