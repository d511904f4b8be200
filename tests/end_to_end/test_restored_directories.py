"""Directories that a backup has overwritten, or whose final step is damaged."""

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
    paths = sorted(run.output_directory.glob("workers/*/checkpoints/step000000004-*"))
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
