"""Directories that a start must refuse unchanged, or repair from another directory."""

import shutil

import pytest
from fork_helpers import (ALL_SNAPSHOTS, WorkerGroup, evaluate, fork_directory, read_loss_curve,
                          read_runs, train_commits)
from launched_run import (ENDLESS_RUN, FIXED_STAGES, check_success, create_worker, create_workers,
                          read_tree, run_farpipe)
from run_layout import RECORD_NAMES, get_run_directory

FORK_SETTINGS = {"training.steps": 8, "optimizer.learning_rate": 0.001}
# An empty record with a valid checksum.
METADATA_OF_VERSION_3 = bytes.fromhex("46504d440300000000000000c85b593af4dafdf3")


def start_forked_workers(run):
    """Leaves a copy of worker b's directory from before the rollback in backup/."""
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})
    group.start("a", 0)
    group.start("b", 1)
    group.wait_for_step("b", 12)
    group.kill("b")
    shutil.copytree(group.get_directory("b"), run.directory / "backup")
    group.start("b", 1)
    group.wait_for_step("b", len(group.read_commits("a")) + 3)
    group.fork("a", {"optimizer.learning_rate": 0.001}, "--fork-at=5")
    group.wait_for_step("b", 12, run_count=2)
    return group


def replace_in_history(directory, old_text, new_text):
    for path in [get_run_directory(directory) / name for name in RECORD_NAMES]:
        assert old_text in path.read_text()
        path.write_text(path.read_text().replace(old_text, new_text))


def check_worker_is_refused(group, name, message, *arguments):
    directory = group.get_directory(name)
    (directory / "address").unlink(missing_ok=True)
    files = read_tree(directory)
    group.start(name, 1, *arguments, is_refused=True)
    assert group.wait_for_exit([name]) == [1]
    assert message in (group.run.directory / f"{name}.log").read_text()
    assert read_tree(directory) == files


def test_a_worker_continues_the_fork_after_a_backup_was_copied_over_it(run):
    group = start_forked_workers(run)
    group.kill("b")
    shutil.copytree(run.directory / "backup", group.get_directory("b"), dirs_exist_ok=True)
    for is_emptied in [False, True]:
        if is_emptied:
            shutil.rmtree(group.get_directory("b"))
            shutil.copytree(run.directory / "backup", group.get_directory("b"))
        group.start("b", 1)
        step = len(group.read_commits("a")) + 3
        for name in "ab":
            group.wait_for_step(name, step, run_count=2)
        group.kill("b")
        assert group.read_commits("b")[:step] == group.read_commits("a")[:step]


def test_train_continues_its_fork_after_a_backup_was_copied_over_it(run):
    run.configure([], {**ALL_SNAPSHOTS, "training.steps": 7})
    train_commits(run)
    directory = run.directory / "train"
    shutil.copytree(directory, run.directory / "backup")
    expected = train_commits(run, "train", 5, FORK_SETTINGS)
    reports = {name: (directory / name).read_text()
               for name in ["run.json", "summary.json", "commits.jsonl"]}
    curve = read_loss_curve(directory)
    shutil.copytree(run.directory / "backup", directory, dirs_exist_ok=True)
    assert evaluate(directory)["digest"] == expected[-1]["digest"]
    assert "describes an earlier run" in check_success(run_farpipe("verify", directory)).stdout
    assert train_commits(run) == expected
    assert {name: (directory / name).read_text() for name in reports} == reports
    assert read_loss_curve(directory) == curve


def test_a_newer_format_is_refused_unchanged(run):
    group = start_forked_workers(run)
    group.kill("b")
    directory = group.get_directory("b")
    (directory / "metadata").write_bytes(METADATA_OF_VERSION_3)
    check_worker_is_refused(group, "b", "metadata has format version 3")


def test_a_worker_takes_its_damaged_history_from_a_peer(run):
    group = start_forked_workers(run)
    group.kill("b")
    replace_in_history(group.get_directory("b"), "fork_step", "fork_stop")
    group.start("b", 1)
    group.wait_for_step("a", len(group.read_commits("a")) + 5, run_count=2)
    assert read_runs(group.get_directory("b")) == read_runs(group.get_directory("a"))
    assert not (group.get_directory("b") / "lost").exists()


@pytest.mark.parametrize("name", ["train", "train/state"])
def test_train_repairs_a_damaged_history(run, name):
    run.configure([], {**ALL_SNAPSHOTS, "training.steps": 7})
    train_commits(run)
    commits = train_commits(run, "train", 5, FORK_SETTINGS)
    runs = read_runs(run.directory / name)
    replace_in_history(run.directory / name, "fork_step", "fork_stop")
    assert train_commits(run) == commits
    assert read_runs(run.directory / name) == runs


def test_launch_repairs_damaged_histories(run):
    run.configure(create_workers([1, 1, 1]), {"training.steps": 5})
    assert run.launch() == 0
    fork_directory(run.output_directory, 5, {"training.steps": 7})
    assert run.launch() == 0
    for directory in [run.output_directory, run.get_worker_directory("s1a")]:
        replace_in_history(directory, "fork_step", "fork_stop")
    fork_directory(run.output_directory, 7, {"training.steps": 9})
    assert run.launch() == 0
    assert len(run.read_commits()) == 9
    assert not (run.get_worker_directory("s1a") / "lost").exists()


def test_launch_refuses_to_recompute_a_run_on_renamed_workers(run):
    names = ["a", "b", "c"]
    run.configure([create_worker(name, stage) for stage, name in enumerate(names)], ENDLESS_RUN)
    launcher = run.start_launch()
    run.wait_for_step(10, launcher)
    launcher.terminate()
    launcher.wait()
    run.configure([create_worker(f"new_{name}", stage) for stage, name in enumerate(names)],
                  ENDLESS_RUN)
    assert run.launch("--dry-run") == run.launch() == 1
    assert "rename their directories" in run.log_path.read_text()
    for name in names:
        run.get_worker_directory(name).rename(run.get_worker_directory(f"new_{name}"))
    run.wait_for_step(len(run.read_commits()) + 5, run.start_launch())
