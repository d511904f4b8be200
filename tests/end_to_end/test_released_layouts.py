"""Directories of release 0.3.1 are read unchanged, migrate once, and keep their digests."""

import errno
import fcntl
import json
import os
import shutil

import pytest
from fork_helpers import evaluate, fork_directory, list_pins, read_commits, read_loss_curve
from launched_run import (check_success, read_json_lines, read_tree, run_farpipe, wait_until,
                          write_secret)
from released_layouts import LAYOUTS, STAGES, extract_layout
from run_layout import get_run_directory, list_checkpoint_paths, read_history
from worker_cluster import FixedAddressGroup

# A migration removes these last.
LEGACY_NAMES = {"commits", "identity.json", "run.backup.json", "forks.json", "forks.backup.json"}


def list_directories(run, name):
    if LAYOUTS[name][0] == "worker":
        return [*map(run.get_worker_directory, STAGES)]
    return [run.output_directory]


def check_abandoned_steps(run, directories, expected):
    """Step 25 of run 0 is pinned, and its step 30 was only in parents/0."""
    data = ["--data", run.directory / "val.bin"]
    for run_index, step in [(0, 25), (0, 30), (1, 25), (1, 35), (2, 10)]:
        assert evaluate(*directories, *data, "--run", run_index, "--step", step)[
            "digest"] == expected[run_index][step - 1]["digest"]
    assert evaluate(*directories, *data, "--run", 0)["digest"] == expected[0][-1]["digest"]


def finish_run(run, name):
    command = LAYOUTS[name][0]
    if command != "worker":
        return check_success(run_farpipe(
            command, run.config_path, "--output", run.output_directory, "--threads", 1,
            *(["--no-pin"] if command == "launch" else [])))
    config = run.config_path.read_text()
    group = FixedAddressGroup(run, {}, names="ab")
    run.config_path.write_text(config)
    group.start_workers(STAGES)
    assert group.wait_for_exit() == [0, 0]


@pytest.mark.parametrize("name", LAYOUTS)
def test_readers_open_a_layout_on_a_read_only_disk(run, faults, name):
    expected = extract_layout(name, run.directory)
    directories = list_directories(run, name)
    files = read_tree(run.output_directory)
    faults.set_rules(f"create {run.output_directory}/ errno {errno.EROFS}")
    check_abandoned_steps(run, directories, expected)
    newest = evaluate(*directories, "--data", run.directory / "val.bin")
    assert newest["step"] >= 35 and newest["digest"] == expected[2][newest["step"] - 1]["digest"]
    check_success(run_farpipe("export", *directories, "--output", run.directory / "model"))
    check_success(run_farpipe("verify", *directories))
    assert "step 25 before a rollback: stages 0 1, pinned in run 0" in list_pins(*directories)
    assert "step 30 before a rollback: stages 0 1, pinned in run 0" in list_pins(*directories)
    if not name.startswith("train"):
        write_secret(run.directory / "secret")
        status = run_farpipe("status", directories[0], "--json", "--secret-file",
                             run.directory / "secret")
        assert json.loads(status.stdout)["last_commit"]["step"] >= 35
    if name != "workers":
        fork_directory(run.output_directory, 25, arguments=[
            run.config_path, "--run", 0, "--output", run.directory / "copy"])
        assert evaluate(run.directory / "copy", "--data", run.directory / "val.bin")[
            "digest"] == expected[0][24]["digest"]
    assert read_tree(run.output_directory) == files


@pytest.mark.parametrize("name", [pytest.param(name, marks=pytest.mark.sanitized)
                                  if name == "train-switching" else name for name in LAYOUTS])
def test_a_run_continues_and_keeps_what_the_release_kept(run, name):
    expected = extract_layout(name, run.directory)
    directories = list_directories(run, name)
    names = {path.name for path in run.output_directory.glob("**/parents/*/checkpoints/*")}
    finish_run(run, name)
    for directory in directories:
        assert read_commits(directory) == expected[2]
        assert len(read_history(directory)) == 3
        assert read_commits(get_run_directory(directory, 0)) == expected[0]
        assert [step for step, _ in read_loss_curve(directory)][:35] == list(range(1, 36))
    for pattern in ["parents", "pinned", "switch", "fork*", "identity.json", "run.backup.json"]:
        assert not list(run.output_directory.glob(f"**/{pattern}"))
    assert names <= {path.name for path in
                     list_checkpoint_paths(run.output_directory, run_index=None)}
    check_abandoned_steps(run, directories, expected)
    check_success(run_farpipe("verify", *directories))


@pytest.mark.parametrize("target", ["migrated", "backup"])
def test_a_copy_between_a_migrated_directory_and_its_backup_yields_one_run(run, target):
    expected = extract_layout("train", run.directory)
    backup_directory = shutil.copytree(run.output_directory, run.directory / "backup")
    fork_directory(run.output_directory, 10, {"training.steps": 12, "training.seed": 3})
    finish_run(run, "train")
    commits = read_commits(run.output_directory)
    if target == "migrated":
        shutil.copytree(backup_directory, run.output_directory, dirs_exist_ok=True)
    else:
        shutil.copytree(run.output_directory, backup_directory, dirs_exist_ok=True)
        shutil.rmtree(run.output_directory)
        backup_directory.rename(run.output_directory)
    assert evaluate(run.output_directory)["digest"] == commits[-1]["digest"]
    finish_run(run, "train")
    assert read_commits(run.output_directory) == commits
    check_abandoned_steps(run, [run.output_directory], expected)
    check_success(run_farpipe("verify", run.output_directory))


def test_a_directory_that_was_mixed_before_its_migration_is_refused_unchanged(run):
    extract_layout("train", run.directory)
    # As after a copy of the directory from before the forks.
    shutil.copytree(run.output_directory / "parents/0", run.output_directory, dirs_exist_ok=True)
    files = read_tree(run.output_directory)
    for result in [run_farpipe("train", run.config_path, "--output", run.output_directory),
                   run_farpipe("evaluate", run.output_directory)]:
        assert result.returncode == 1 and "mixes two runs" in result.stderr
    assert read_tree(run.output_directory) == files


@pytest.mark.parametrize("has_run_json", [True, False])
def test_a_fork_of_release_030_resumes_after_a_second_upgrade(run, has_run_json):
    expected = extract_layout("train", run.directory)
    output = run.output_directory
    # Release 0.3.0 neither archives nor writes this file.
    (output / "parents/1/run.backup.json").replace(output / "run.backup.json")
    if not has_run_json:  # It was killed after the switch.
        (output / "run.json").unlink()
    finish_run(run, "train")
    assert read_commits(output) == expected[2]


def test_a_damaged_forks_json_is_replaced_from_the_other_directory(run):
    expected = extract_layout("launch", run.directory)
    for directory in [run.output_directory, run.get_worker_directory("s1a")]:
        for name in ["forks.json", "forks.backup.json"]:
            (directory / name).write_text("{")
    finish_run(run, "launch")
    assert read_commits(run.output_directory) == expected[2]
    assert not (run.get_worker_directory("s1a") / "lost").exists()
    check_abandoned_steps(run, [run.output_directory], expected)


@pytest.mark.parametrize("run_index, log_directory", [(0, "parents/0"), (1, "parents/1"), (2, ".")])
def test_the_events_of_each_run_are_audited_before_and_after_the_migration(
        run, run_index, log_directory):
    extract_layout("launch", run.directory)
    path = run.get_worker_directory("s1a") / log_directory / "events.jsonl"
    events = read_json_lines(path)
    next(event for event in events if event["event"] == "update")["parts"].append([0])
    path.write_text("".join(json.dumps(event) + "\n" for event in events))
    prefix = "violation: " + (f"run {run_index}: " if run_index < 2 else "") + "promise 3"
    for is_migrated in [False, True]:
        if is_migrated:
            finish_run(run, "launch")
        violations = [line for line in run_farpipe("verify", run.output_directory).stdout
                      .splitlines() if line.startswith("violation")]
        assert violations and all(line.startswith(prefix) for line in violations), violations


REFUSED_ARGUMENTS = [["--dry-run"], ["--set", "optimizer.learning_rate=0.123"], ["--fork-at", 10],
                     ["--set", "checkpoint.keep_last=-1"]]


@pytest.mark.parametrize("has_damaged_history", [False, True])
@pytest.mark.parametrize("name", ["train", "launch"])
def test_a_refused_start_does_not_migrate_an_output_directory(run, name, has_damaged_history):
    extract_layout(name, run.directory)
    for path in run.output_directory.glob("forks*.json") if has_damaged_history else []:
        path.write_text("{")
    files = read_tree(run.output_directory)
    for command, arguments in [*((name, arguments) for arguments in REFUSED_ARGUMENTS),
                               *([] if has_damaged_history else [
                                   ("launch" if name == "train" else "train", [])])]:
        result = run_farpipe(command, run.config_path, "--output", run.output_directory, *arguments)
        assert result.returncode != 0 or arguments == ["--dry-run"]
        assert read_tree(run.output_directory) == files, (command, arguments)


def test_a_launch_that_finds_one_directory_locked_migrates_none(run):
    extract_layout("launch", run.directory)
    files = read_tree(run.output_directory)
    descriptor = os.open(run.get_worker_directory("s1a"), os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        result = run_farpipe("launch", run.config_path, "--output", run.output_directory)
    finally:
        os.close(descriptor)
    assert result.returncode == 1 and "in use" in result.stderr
    assert read_tree(run.output_directory) == files


@pytest.mark.parametrize("arguments", [*REFUSED_ARGUMENTS, ["--trace", "/dev/null/trace.json"]],
                         ids=lambda arguments: " ".join(map(str, arguments)))
def test_a_refused_worker_does_not_migrate_its_directory(run, arguments):
    extract_layout("workers", run.directory)
    config = run.config_path.read_text()
    group = FixedAddressGroup(run, {}, names="ab")
    run.config_path.write_text(config)
    files = read_tree(group.get_directory("b"))
    # Only a running peer refuses a setting, because it might have had a later fork.
    group.start("a", 0, join="a")
    group.wait_for_log("a", "Joined run")
    group.start("b", 1, *arguments, join="a")
    assert (group.wait_for_exit("b") == [0]) == (arguments == ["--dry-run"])
    assert read_tree(group.get_directory("b")) == files


@pytest.mark.parametrize("name, stale_paths", [
    ("train", ["state"]), ("launch", ["workers/s0a", "workers/s1a"]), ("workers", ["workers/b"])])
def test_a_directory_that_missed_a_released_rollback_keeps_the_abandoned_steps(
        run, name, stale_paths):
    """It was away, or the release was killed after it had recorded the rollback elsewhere."""
    expected = extract_layout(name, run.directory)
    for path in stale_paths:
        directory = run.output_directory / path
        (directory / "parents/0").rename(run.directory / "stale")
        shutil.rmtree(directory)
        (run.directory / "stale").rename(directory)
    for path in list(run.output_directory.glob("workers/*/parents/0/checkpoints")):
        shutil.rmtree(path)  # Otherwise the current worker's pins would keep the steps.
    finish_run(run, name)
    assert evaluate(*list_directories(run, name), "--data", run.directory / "val.bin", "--run", 0,
                    "--step", 30)["digest"] == expected[0][29]["digest"]


def test_a_worker_that_migrates_before_it_learns_of_a_released_rollback_keeps_its_steps(run):
    expected = extract_layout("workers", run.directory)
    directory = run.output_directory / "workers/b"
    (directory / "parents/0").rename(run.directory / "stale")
    shutil.rmtree(directory)
    (run.directory / "stale").rename(directory)
    shutil.rmtree(run.output_directory / "workers/a/parents/0/checkpoints")
    config = run.config_path.read_text()
    group = FixedAddressGroup(run, {}, names="ab")
    run.config_path.write_text(config)
    group.start("b", STAGES["b"])
    group.wait_for_log("b", "Joined run")
    group.start("a", STAGES["a"])
    assert group.wait_for_exit() == [0, 0]
    assert evaluate(*list_directories(run, "workers"), "--data", run.directory / "val.bin",
                    "--run", 0, "--step", 30)["digest"] == expected[0][29]["digest"]


@pytest.mark.parametrize("stale_names", ["b", "bc"], ids=["after a restart", "with a stale peer"])
def test_a_migrated_worker_that_learns_of_a_released_rollback_later_keeps_its_steps(
        run, stale_names):
    """Worker a has migrated too, so only its records say which release made the rollback."""
    expected = extract_layout("workers", run.directory)
    directory = run.output_directory / "workers/b"
    (directory / "parents/0").rename(run.directory / "stale")
    shutil.rmtree(directory)
    for name in stale_names:
        shutil.copytree(run.directory / "stale", directory.with_name(name))
    shutil.rmtree(run.output_directory / "workers/a/parents/0/checkpoints")
    config = run.config_path.read_text()
    group = FixedAddressGroup(run, {}, names="abc")
    run.config_path.write_text(config)
    for name, stage in STAGES.items():
        group.start(name, stage)
        wait_until(lambda: not LEGACY_NAMES & set(os.listdir(group.get_directory(name))),
                   f"{name} has migrated", [group.processes[name]])
        group.kill(name)
    group.start_paused(dict.fromkeys(stale_names, STAGES["b"]), join=stale_names)
    group.start("a", STAGES["a"], "--paused", join=stale_names)
    wait_until(lambda: all(len(read_history(group.get_directory(name))) == 3
                           for name in stale_names), "the stale workers have adopted the forks")
    group.kill("a", *stale_names)
    group.start_workers(STAGES)
    assert group.wait_for_exit() == [0, 0]
    assert evaluate(*list_directories(run, "workers"), "--data", run.directory / "val.bin",
                    "--run", 0, "--step", 30)["digest"] == expected[0][29]["digest"]


def test_a_rollback_that_migrates_pins_none_of_the_steps_that_it_abandons(run):
    extract_layout("train", run.directory)
    result = fork_directory(run.output_directory, 10, {"training.steps": 12, "training.seed": 3})
    assert "--run 2 --step 3" in result.stdout
    finish_run(run, "train")
    assert not list(run.output_directory.glob("state/runs/2-*/checkpoints/*"))
