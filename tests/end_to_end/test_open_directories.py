"""Commands on directories of another user, and on incomplete copies (A414)."""

import os

import pytest
from fork_helpers import fork_directory, train
from launched_run import check_success, run_farpipe

OWNER_ID = 65534


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_files_of_a_fork_by_root_belong_to_the_owner_of_the_directory(run):
    run.configure([], {"training.steps": 2})
    check_success(train(run))
    directory = run.directory / "train"
    for path in [directory, *directory.rglob("*")]:
        os.lchown(path, OWNER_ID, OWNER_ID)
    fork_directory(directory, settings={"training.steps": 4})
    assert {path.lstat().st_uid for path in directory.rglob("*")} == {OWNER_ID}


def test_pin_accepts_a_copy_without_empty_directories(run):
    run.configure([], {"training.steps": 2})
    check_success(train(run))
    for path in sorted((run.directory / "train").rglob("*"), reverse=True):
        if path.is_dir() and not path.is_symlink() and not any(path.iterdir()):
            path.rmdir()
    result = run_farpipe("pin", run.directory / "train", "--step", 2)
    assert result.returncode == 0, result.stderr
