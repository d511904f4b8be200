"""Overwritten directories, damaged final steps, and the stores of earlier runs."""

import shutil

import pytest

from fork_helpers import train
from launched_run import check_success, create_workers, read_tree, run_farpipe


@pytest.mark.parametrize("removed_pattern", ["parents", "fork-*"])
def test_backup_of_an_earlier_fork_is_refused_unchanged(run, removed_pattern):
    """The user may remove parents/, and release 0.3.0 wrote no fork marker."""
    run.configure([], {"training.steps": 5})
    directory = run.directory / "train"
    check_success(train(run))
    check_success(train(run, fork_step=5, settings={"training.steps": 7}))
    backup_directory = shutil.copytree(directory, run.directory / "backup")
    check_success(train(run, fork_step=5, settings={"training.steps": 9}))
    shutil.copytree(backup_directory, directory, dirs_exist_ok=True)
    for path in list(directory.rglob(removed_pattern)):
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()

    files = read_tree(directory)
    for result in [train(run, fork_step=5, settings={"training.steps": 7}),
                   run_farpipe("export", directory, "--output", run.directory / "export")]:
        assert result.returncode == 1 and "mixes two runs" in result.stderr
    assert read_tree(directory) == files
    shutil.rmtree(directory)
    shutil.copytree(backup_directory, directory)
    check_success(train(run, fork_step=5, settings={"training.steps": 7}))


@pytest.mark.parametrize("fault", ["one_damaged_copy", "all_copies_deleted"])
def test_launch_restores_the_final_step_once(run, fault):
    run.configure(create_workers([2]), {"model.layers_per_stage": [1], "training.steps": 4})
    assert run.launch() == 0
    paths = sorted(run.output_directory.glob("workers/*/runs/*/checkpoints/step000000004-*"))
    assert len(paths) == 2
    if fault == "one_damaged_copy":
        content = bytearray(paths[0].read_bytes())
        content[-100] ^= 1
        paths[0].write_bytes(content)
    else:
        for path in paths:
            path.unlink()

    assert run.launch() == 0
    assert "already finished" not in run.log_path.read_text()
    check_success(run_farpipe("verify", run.output_directory))
    assert all(path.exists() for path in paths)
    assert run.launch() == 0
    assert "already finished" in run.log_path.read_text()


def test_pin_refuses_changes_below_a_linked_parents_directory(run):
    run.configure([], {"training.steps": 10})
    parents_path = run.directory / "train" / "state" / "parents"
    check_success(train(run))
    check_success(train(run, fork_step=5, settings={"training.steps": 7}))
    archive_path = parents_path.rename(run.directory / "archive")
    parents_path.symlink_to(archive_path)

    files = read_tree(archive_path)
    for directory in [parents_path / "0", f"{parents_path}/0/"]:
        result = run_farpipe("pin", directory, "--step", 10)
        assert result.returncode == 1 and "files of an earlier run" in result.stderr
    assert read_tree(archive_path) == files


def test_pin_refuses_changes_in_the_store_of_an_earlier_run(run):
    run.configure([], {"training.steps": 10})
    state_directory = run.directory / "train" / "state"
    check_success(train(run))
    check_success(run_farpipe("pin", state_directory, "--step", 10))
    check_success(train(run, fork_step=5, settings={"training.steps": 7}))
    link_path = run.directory / "link"
    link_path.symlink_to(state_directory / "parents" / "0")

    files = read_tree(state_directory)
    for directory in [f"{state_directory}/parents/0/", state_directory / "pinned" / "0", link_path]:
        assert "step 10: " in run_farpipe("pin", directory).stdout
        for arguments in [["--step", 10], ["--remove"]]:
            result = run_farpipe("pin", directory, *arguments)
            assert result.returncode == 1 and "files of an earlier run" in result.stderr
    assert read_tree(state_directory) == files
