"""Starts and forks of a finished run whose directories were wiped, restored or pinned."""

import json
import shutil

import pytest
from fork_helpers import WorkerGroup, fork_directory, read_commits
from launched_run import (FIXED_STAGES, check_success, create_workers, read_tree, run_farpipe,
                          wait_until)
from run_layout import list_checkpoint_paths, list_run_directories
from test_mirroring import UNMIRRORED_EXIT_STATUS, machines  # noqa: F401

SHORT_RUN = {"model.layers_per_stage": [1, 1], "training.steps": 8, **FIXED_STAGES}


def check_launch_changes_nothing(run):
    files = read_tree(run.output_directory)
    assert run.launch() == 0
    assert "already finished" in run.log_path.read_text().splitlines()[-1]
    assert read_tree(run.output_directory) == files


@pytest.mark.parametrize("is_fork", [False, True])
@pytest.mark.parametrize("change", ["wiped_site", "deleted_final_step", "deleted_snapshot", "pin"])
def test_finished_launch_restores_the_mirror(run, change, is_fork):
    # With two machines in each stage's site, only snapshots and pins are copied to the other one.
    run.configure(create_workers([2, 2]), {**SHORT_RUN, "training.steps": 3 if is_fork else 8})
    sites = [[run.get_worker_directory(f"s{stage}{replica}") for replica in "ab"]
             for stage in range(2)]
    if is_fork:
        assert run.launch() == 0
        fork_directory(run.output_directory, settings={"training.steps": 8})
    assert run.launch() == 0
    check_launch_changes_nothing(run)
    step = {"deleted_snapshot": 5, "pin": 7}.get(change, 8)
    if change == "pin":
        check_success(run_farpipe("pin", run.output_directory, "--step", step))
    elif change == "wiped_site":
        for directory in sites[1]:
            shutil.rmtree(directory)
    else:
        for directory in sites[1]:
            for path in list_checkpoint_paths(directory, step, 0):
                path.unlink()

    assert run.launch() == 0
    for index, directories in enumerate(sites):
        for exported_step in {5, step}:
            check_success(run_farpipe("export", *directories, "--step", exported_step, "--output",
                                      run.directory / f"model-{index}-{exported_step}"))
    check_success(run_farpipe("verify", run.output_directory))
    check_launch_changes_nothing(run)


def test_backup_that_spans_the_first_launch_of_a_fork_copy_resumes(run):
    run.configure(create_workers([1, 1]), {**SHORT_RUN, "training.steps": 3})
    assert run.launch() == 0
    variant, backup = run.directory / "variant", run.directory / "backup"
    fork_directory(run.output_directory, None, {"training.steps": 6}, ["--output", variant])
    shutil.copytree(variant, backup)
    run.output_directory = variant
    assert run.launch() == 0
    shutil.copytree(variant, backup, dirs_exist_ok=True)

    run.output_directory = backup
    assert run.launch() == 0
    assert read_commits(backup) == read_commits(variant)
    check_launch_changes_nothing(run)
    for run.output_directory in (variant, backup):
        fork_directory(run.output_directory, settings={"training.steps": 8})
        assert run.launch() == 0
    assert len(read_commits(backup)) == 8 and read_commits(backup) == read_commits(variant)
    check_success(run_farpipe("verify", backup))


def test_restarted_site_does_not_confirm_the_copy_of_an_absent_site(run, machines):  # noqa: F811
    machines.configure({"training.steps": 3})
    machines.start_workers("a0", "b1")
    machines.wait_for_exits()
    log_path = run.directory / "a0.log"
    assert log_path.read_text().splitlines()[-1] == "The final step is in each of the sites a, b."
    shutil.rmtree(run.get_worker_directory("b1"))
    machines.start_workers("a0")
    machines.wait_for_exits(UNMIRRORED_EXIT_STATUS)
    assert log_path.read_text().splitlines()[-1] == (
        "The run is finished, but its copies are unchecked, because stage 1 has no reachable "
        "replica. Start workers of all stages and sites before releasing any site.")


def test_restored_worker_does_not_complete_the_majority_of_a_second_fork(run):
    group = WorkerGroup(run, {**SHORT_RUN, "model.layers_per_stage": [1, 1, 1]})
    stages = {"a": 0, "b": 1, "c": 2}

    def count_reachable_workers():
        result = group.query("status", "a", "--json")
        workers = json.loads(result.stdout)["workers"] if result.returncode == 0 else []
        return sum(worker["state"] != "unreachable" for worker in workers)

    def start_paused_workers(names):
        for name in names:
            group.start(name, stages[name], "--paused", site=name)
        wait_until(lambda: count_reachable_workers() == len(names), "the workers are connected")

    def fork_paused_workers(names, learning_rate, *options):
        start_paused_workers(names)
        result = group.query("fork", "a", "--fork-at=5",
                             f"--set=optimizer.learning_rate={learning_rate}", *options)
        group.kill(*names)
        return result

    # Each stage of a snapshot is in two of the three sites, so any two workers can fork.
    for name, stage in stages.items():
        group.start(name, stage, site=name)
    assert group.wait_for_exit() == [0, 0, 0]
    shutil.copytree(group.get_directory("a"), run.directory / "backup")
    result = fork_paused_workers("ab", 0.01)
    assert result.returncode == 1 and "c may have a later fork" in result.stderr, result
    check_success(fork_paused_workers("ab", 0.01, "--force"))
    shutil.rmtree(group.get_directory("a"))
    (run.directory / "backup").rename(group.get_directory("a"))
    result = fork_paused_workers("ac", 0.005)
    assert result.returncode == 1 and "b may have a later fork" in result.stderr, result
    fork_names = {path.name for name in stages
                  for path in list_run_directories(group.get_directory(name))[1:]}
    assert len(fork_names) == 1
