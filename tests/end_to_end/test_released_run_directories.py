"""Directories of commit 074dfce0 open, continue and fork with that program's digests."""

import pytest
from fork_helpers import evaluate
from launched_run import check_success, run_farpipe
from released_run_directories import COMMANDS, StoredRun


@pytest.mark.parametrize("name", COMMANDS)
def test_a_stored_run_opens_continues_and_forks(run, monkeypatch, name):
    monkeypatch.chdir(run.directory)
    stored_run = StoredRun(run, name)
    expected = stored_run.extract_archive()
    retained_steps = [(1, 35)] if name == "side_branch" else [(0, 10), (0, 20), (0, 25), (1, 35)]

    def check_retained_steps():
        for run_index, step in retained_steps:
            result = evaluate(*stored_run.directories, "--data", "val.bin", "--run", run_index,
                              "--step", step)
            assert result["digest"] == expected[run_index][step - 1]["digest"]
        check_success(run_farpipe("verify", *stored_run.directories))

    check_retained_steps()
    assert stored_run.finish_run() == expected[2]
    check_retained_steps()
    stored_run.fork_run(40, {"training.seed": 2})
    assert stored_run.finish_run() == expected[3]
    check_retained_steps()
