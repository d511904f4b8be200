"""A backup that is updated without deletions across a rollback of release 0.3.1 and across the
upgrade yields the current run (M411)."""

import shutil
import tarfile

import pytest
from fork_helpers import evaluate, fork_directory, read_commits, train, train_commits
from launched_run import check_success, run_farpipe
from released_layouts import get_archive_path


@pytest.mark.parametrize("name, last_step, removed_name", [
    ("two-segments", 205, "later_segments"), ("abandoned-fork", 10, None),
    ("two-segments", 205, None), ("two-segments", 205, "parents")])
def test_the_restored_backup_has_the_current_run(run, name, last_step, removed_name):
    with tarfile.open(get_archive_path(f"mixed-{name}")) as archive:
        archive.extractall(run.directory)
    backup = run.directory / "train"
    if removed_name == "parents":
        shutil.rmtree(backup / "state/parents")
    live = shutil.copytree(backup, run.directory / "live")
    for path in sorted(live.glob("state/commits/*"))[1:]:
        path.unlink()
    for path in live.glob("state/checkpoints/*"):
        if int(path.name[len("step"):].split("-")[0]) > last_step:
            path.unlink()
    for path in live.rglob("fork-1-*") if name == "abandoned-fork" else []:
        path.unlink()
    if removed_name == "later_segments":  # Only the checkpoints are mixed, as in a shorter run.
        for path in sorted(backup.glob("state/commits/*"))[1:]:
            path.unlink()
    commits = train_commits(run, "live")
    assert len(commits) == last_step

    shutil.copytree(live, backup, dirs_exist_ok=True)
    assert evaluate(backup) == evaluate(live)
    fork_directory(backup, settings={"training.steps": 600}, arguments=["--dry-run"])
    assert f"resuming after step {last_step} " in check_success(train(run)).stdout
    assert read_commits(backup) == commits
    assert evaluate(backup) == evaluate(live)
    fork_directory(backup, settings={"training.steps": 600}, arguments=["--dry-run"])
    check_success(run_farpipe("verify", backup))


@pytest.mark.parametrize("removed_pattern", [None, "parents/0/checkpoints/*260-*", "parents"])
def test_an_abandoned_checkpoint_is_no_divergence_of_a_fork_that_passed_its_step(
        run, removed_pattern):
    """The abandoned run ended at step 260, and the fork ends at step 300 (S503)."""
    with tarfile.open(get_archive_path("mixed-stopped-fork")) as archive:
        archive.extractall(run.directory)
    backup = run.directory / "train"
    (backup / "state/commits/000000000257.log").unlink()
    if removed_pattern == "parents":
        shutil.rmtree(backup / "state/parents")
    elif removed_pattern:
        next((backup / "state").glob(removed_pattern)).unlink()
    live = shutil.copytree(backup, run.directory / "live")
    abandoned_path, = live.glob("state/checkpoints/step000000260-*")
    abandoned_path.unlink()
    commits = train_commits(run, "live")
    assert len(commits) == 300

    shutil.copytree(live, backup, dirs_exist_ok=True)
    check_success(run_farpipe("verify", backup))
    assert "resuming after step 300 " in check_success(train(run)).stdout
    assert read_commits(backup) == commits
    check_success(run_farpipe("verify", backup))
    assert len(list(backup.rglob(abandoned_path.name))) == 1
    assert not list(backup.glob(f"state/runs/1-*/checkpoints/{abandoned_path.name}"))
