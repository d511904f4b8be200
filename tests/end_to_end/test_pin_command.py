"""`farpipe pin` confirms only pins that take effect."""


import pytest
from fork_helpers import ALL_SNAPSHOTS, WorkerGroup, list_pins, train
from launched_run import ENDLESS_RUN, FIXED_STAGES, check_success, run_farpipe, wait_until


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
    group = start_two_stages(run, {"training.steps": 30, "checkpoint.keep_snapshots": 3,
                                   "checkpoint.history_mib": 0})
    assert group.wait_for_exit() == [0, 0]
    for stage, name in enumerate("ab"):
        group.start(name, stage, "--fork-at", 20, "--set=training.steps=22")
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
