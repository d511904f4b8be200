"""`farpipe pin` confirms only pins that take effect."""

import pytest
from fork_helpers import ALL_SNAPSHOTS, WorkerGroup, list_pins, train
from launched_run import ENDLESS_RUN, FIXED_STAGES, check_success, run_farpipe, wait_until
from run_layout import list_checkpoint_paths
from worker_cluster import FixedAddressGroup


def start_two_stages(run, settings):
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **settings})
    group.start("a", 0)
    group.start("b", 1)
    return group


def test_repeated_pin_outlasts_a_removal_in_another_directory(run):
    group = start_two_stages(run, ALL_SNAPSHOTS)
    group.wait_for_step("b", 12)
    group.kill("a", "b")
    first, second = map(group.get_directory, "ab")
    list_pins(first, second, "--step", 10)
    list_pins(first, "--remove")
    list_pins(second, "--step", 10)
    assert "step 10: stages 0 1, pinned" in list_pins(first, second)


def test_directories_of_different_runs_are_refused(run):
    run.configure([], {"training.steps": 6})
    check_success(train(run, "first"))
    check_success(train(run, "second", settings={"optimizer.learning_rate": 0.001}))
    result = run_farpipe("pin", run.directory / "first", run.directory / "second", "--step", 6)
    assert result.returncode == 1 and "different runs" in result.stderr
    assert "pinned" not in list_pins(run.directory / "first")


def test_snapshot_that_expired_before_a_rollback_is_refused(run):
    stages = {"a": 0, "b": 1}
    group = FixedAddressGroup(run, {**FIXED_STAGES, "checkpoint.keep_snapshots": 3,
                                    "checkpoint.history_mib": 0}, names="ab")
    group.start_workers(stages)
    assert group.wait_for_exit() == [0, 0]
    group.fork_paused(stages, {"training.steps": 22}, "--fork-at", 20)
    group.start_workers(stages)
    assert group.wait_for_exit() == [0, 0]
    result = run_farpipe("pin", group.get_directory("a"), "--step", 15)
    assert result.returncode == 1 and "has a checkpoint of step 15" in result.stderr


@pytest.mark.parametrize("is_running", [True, False])
def test_snapshot_that_expired_under_earlier_settings_is_refused(run, is_running):
    group = start_two_stages(run, {"checkpoint.history_mib": 0})
    group.wait_for_step("b", 60)
    wait_until(lambda: not group.list_holders(5, 0) + group.list_holders(5, 1), "step 5 expires")
    group.kill("a", "b")
    for stage, name in enumerate("ab"):
        group.start(name, stage, "--set=checkpoint.keep_snapshots=1000")
    group.wait_for_step("a", len(group.read_commits("a")) + 5)
    if not is_running:
        group.kill("a", "b")
    result = run_farpipe("pin", group.get_directory("a"), "--step", 5)
    assert result.returncode == 1 and "step 5:" not in list_pins(group.get_directory("a"))


def test_paused_workers_pin_a_complete_step_and_refuse_an_incomplete_one(run):
    stages = {"a": 0, "b": 1}
    group = FixedAddressGroup(run, {**FIXED_STAGES, **ALL_SNAPSHOTS}, names="ab")
    group.start_workers(stages)
    assert group.wait_for_exit() == [0, 0]
    for name in stages:
        for path in list_checkpoint_paths(group.get_directory(name), step=15, stage=1):
            path.unlink()
    group.start_paused(stages)
    result = group.query("pin", "a", "--step", "10,15")
    assert result.returncode == 1 and "cannot pin step 15" in result.stderr
    assert "pinned" not in group.query("pin", "a").stdout
    assert check_success(group.query("pin", "a", "--step", 10)).stderr == ""
    assert ", pinned" in list_pins(group.get_directory("b"))


def test_directory_of_a_running_worker_needs_its_secret(run):
    group = start_two_stages(run, ALL_SNAPSHOTS)
    group.wait_for_step("b", 12)
    secret_path = (run.directory / "secret").rename(run.directory / "moved_secret")
    result = run_farpipe("pin", group.get_directory("a"), "--step", 10)
    assert result.returncode == 1 and "pass --secret-file" in result.stderr
    assert "pinned" not in list_pins(group.get_directory("a"))
    assert "step 10: stages 0 1, pinned" in list_pins(group.get_directory("a"), "--step", 10,
                                                      "--secret-file", secret_path)
