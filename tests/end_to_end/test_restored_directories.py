"""Overwritten directories, damaged final steps, and the stores of earlier runs."""

import json
import random
import re
import shutil

import pytest

from fork_helpers import (ALL_SNAPSHOTS, evaluate, fork_directory, list_pins, read_commits,
                          run_fork, train, train_commits)
from launched_run import (ENDLESS_RUN, FIXED_STAGES, check_success, create_workers, read_tree,
                          run_farpipe)
from run_layout import get_run_directory, list_run_directories, read_history
from worker_cluster import FixedAddressGroup


def test_backup_of_an_earlier_fork_does_not_displace_the_later_one(run):
    run.configure([], {"training.steps": 5})
    directory = run.directory / "train"
    check_success(train(run))
    earlier_commits = train_commits(run, "train", 5, {"training.steps": 7})
    backup_directory = shutil.copytree(directory, run.directory / "backup")
    expected = train_commits(run, "train", 5, {"training.steps": 9})
    shutil.copytree(backup_directory, directory, dirs_exist_ok=True)

    assert evaluate(directory)["digest"] == expected[-1]["digest"]
    assert train_commits(run) == expected
    assert train_commits(run, "backup") == earlier_commits


def test_conflicting_records_are_refused_unchanged(run):
    run.configure([], {"training.steps": 5})
    directory = run.directory / "train"
    check_success(train(run))
    other_directory = shutil.copytree(directory, run.directory / "other")
    fork_directory(directory, 5, {"training.steps": 7})
    fork_directory(other_directory, 5, {"training.steps": 9})
    names = [get_run_directory(path).name for path in [directory, other_directory]]
    shutil.copytree(other_directory, directory, dirs_exist_ok=True)

    files = read_tree(directory)
    for result in [train(run), run_farpipe("evaluate", directory), run_fork(directory, 5)]:
        assert result.returncode == 1 and all(name in result.stderr for name in names)
    assert read_tree(directory) == files


def test_a_missing_record_is_named(run):
    run.configure([], {"training.steps": 5})
    directory = run.directory / "train"
    check_success(train(run))
    for step in [5, 6]:
        train_commits(run, "train", step, {"training.steps": step + 1})
    name = get_run_directory(directory, 1).name
    for parent in [directory, directory / "state"]:
        shutil.rmtree(parent / "runs" / name)
    for result in [train(run), run_farpipe("evaluate", directory)]:
        assert result.returncode == 1 and f"{name}/record.json is missing" in result.stderr


def read_files(directory):
    return {path.relative_to(directory): path.read_bytes()
            for path in directory.rglob("*") if path.is_file()}


def write_mixed_copy(directory, moments, generator):
    """Each file comes from a random moment, at which it may not exist, as in `rclone sync`."""
    for name in sorted(set().union(*moments)):
        if (content := generator.choice(moments).get(name)) is not None:
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            (directory / name).write_bytes(content)


@pytest.mark.parametrize("seed", range(3))
def test_workers_resume_from_backups_that_were_taken_across_a_rollback(run, seed):
    stages = {"a": 0, "b": 1}
    group = FixedAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS,
                                    "runtime.replay_delay_ms": 500}, names="ab")
    moments = []
    for run_count in [1, 2]:
        group.start_workers(stages)
        if run_count == 2:
            group.wait_for_step("a", len(group.read_commits("a")) + 2)
            group.fork("a", {"training.seed": 2}, "--fork-at=5")
        for name in stages:
            group.wait_for_step(name, 12, run_count)
        group.kill(*stages)
        moments.append(read_files(run.output_directory))
    expected = group.read_commits("a")
    record_path = get_run_directory(group.get_directory("a")) / "record.json"
    record = record_path.read_bytes()
    shutil.rmtree(run.output_directory)
    write_mixed_copy(run.output_directory, moments, random.Random(seed))
    record_path.write_bytes(record)  # Without any copy of it, the workers would name it.

    group.start_workers(stages)
    for name in stages:
        group.wait_for_step(name, len(expected) + 2, run_count=2)
        assert group.read_commits(name)[:len(expected)] == expected


def test_files_of_several_moments_yield_one_run(run):
    run.configure([], {**ALL_SNAPSHOTS, "model.layers_per_stage": [1], "training.steps": 12})
    original = run.directory / "original"
    commits_by_run, moments = [], []
    for fork_step, seed in [(None, 1), (10, 2), (5, 3)]:
        if fork_step:
            fork_directory(original, fork_step, {"training.seed": seed, "training.steps": 12})
            moments.append(read_files(original))
        commits_by_run.append(train_commits(run, "original"))
        moments.append(read_files(original))
    run_names = [path.name for path in list_run_directories(original)]
    resumed_count = 0
    for seed in range(30):
        generator = random.Random(seed)
        directory = run.directory / f"copy{seed}"
        candidates = generator.sample(moments, generator.randint(2, len(moments)))
        write_mixed_copy(directory, candidates, generator)
        # The run is the newest of which the copy has any file.
        expected = commits_by_run[max(run_names.index(path.name)
                                      for path in directory.glob("**/runs/*"))]
        result = run_farpipe("evaluate", directory)
        if result.returncode == 0:
            evaluation = json.loads(result.stdout)
            assert evaluation["digest"] == expected[evaluation["step"] - 1]["digest"], seed
        result = train(run, directory.name)
        if result.returncode != 0:
            assert "record.json is missing" in result.stderr, seed
            continue
        resumed_count += 1
        assert read_commits(directory) == expected, seed
        assert evaluate(directory)["digest"] == expected[-1]["digest"], seed
    assert resumed_count >= 20


def test_run_option_selects_among_the_steps_of_one_number(run):
    run.configure([], {"training.steps": 13, "checkpoint.snapshot_every": 100,
                       "checkpoint.keep_last": 4})
    directory = run.directory / "train"
    commits_by_run = [train_commits(run)]
    for run_index, seed in enumerate([2, 3]):
        list_pins(directory, "--step", 13, "--run", run_index)
        commits_by_run.append(train_commits(run, "train", 10, {
            "training.seed": seed, "training.steps": 13 if seed == 2 else 30}))
    result = run_farpipe("evaluate", directory, "--step", 13)
    assert result.returncode == 1 and re.search("run 0 .*run 1 .*--run", result.stderr)
    for selector, run_index in [(0, 0), (1, 1), (read_history(directory)[1]["run_id"][:8], 1)]:
        assert evaluate(directory, "--step", 13, "--run", selector)[
            "digest"] == commits_by_run[run_index][12]["digest"]
    assert evaluate(directory, "--run", 1)["digest"] == commits_by_run[1][-1]["digest"]
    assert "cannot load step 13" in run_farpipe("evaluate", directory, "--step", 13,
                                                "--run", 2).stderr
    result = run_farpipe("evaluate", directory, "--run", 3)
    assert result.returncode == 1 and "--run must be" in result.stderr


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


@pytest.mark.parametrize("is_linked", [False, True])
def test_pin_refuses_changes_in_the_directory_of_one_run(run, is_linked):
    run.configure([], {"training.steps": 10})
    state_directory = run.directory / "train" / "state"
    check_success(train(run))
    check_success(run_farpipe("pin", state_directory, "--step", 10))
    check_success(train(run, fork_step=5, settings={"training.steps": 7}))
    if is_linked:
        archive_path = (state_directory / "runs").rename(run.directory / "archive")
        (state_directory / "runs").symlink_to(archive_path)
    run_path = get_run_directory(state_directory, 0)
    link_path = run.directory / "link"
    link_path.symlink_to(run_path)

    files = read_tree(state_directory), read_tree(run_path)
    for directory in [run_path, f"{run_path}/", *([] if is_linked else [link_path])]:
        assert "step 10: " in run_farpipe("pin", directory).stdout
        for arguments in [["--step", 10], ["--remove"]]:
            result = run_farpipe("pin", directory, *arguments)
            assert result.returncode == 1 and "files of one run" in result.stderr
    assert (read_tree(state_directory), read_tree(run_path)) == files
