"""A change of [checkpoint] pins exactly the steps that the run would otherwise have kept."""

import json

import pytest
from fork_helpers import ALL_SNAPSHOTS, WorkerGroup, fork_directory, list_pins, train, train_commits
from launched_run import ENDLESS_RUN, FIXED_STAGES, check_success, run_farpipe, wait_until

RARE_SNAPSHOTS = "--set=checkpoint.snapshot_every=1000"


def start_workers(run, stages, settings):
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **settings})
    for name, stage in stages.items():
        group.start(name, stage)
    for name in stages:
        wait_for_durable_step(run, name, 12)
    return group


def wait_for_durable_step(run, name, step):
    wait_until(lambda: any(event["step"] >= step for event in run.read_events(name, "commit")),
               f"the log of {name} has step {step}")


def wait_for_policy(group, name, prefix):
    wait_until(lambda: (group.get_directory(name) / "retention").read_text().startswith(prefix),
               f"{name} records the policy")


def test_undoing_a_short_rollback_pins_nothing(run):
    run.configure([], {"training.steps": 8})
    train_commits(run)
    train_commits(run, "train", 8, {"training.steps": 24})
    # The rollback finishes, so it would delete the step that undoes it.
    list_pins(run.directory / "train", "--step", 24)
    train_commits(run, "train", 8, {"training.steps": 9})
    list_pins(run.directory / "train", "--remove", "--step", 24)
    fork_directory(run.directory / "train", 24, {"training.steps": 26}, ["--run", 1])
    train_commits(run)
    assert "pinned" not in list_pins(run.directory / "train")


def test_a_snapshot_that_is_unreadable_during_the_change_is_pinned(run, faults):
    run.configure([], {**ALL_SNAPSHOTS, "training.steps": 12})
    train_commits(run)
    faults.set_rules("read step000000005 errno 5")
    check_success(train(run, arguments=[RARE_SNAPSHOTS]))
    faults.set_rules()
    assert "step 5: stages 0 1 2, pinned" in list_pins(run.directory / "train")


def test_a_returning_worker_pins_no_step_that_the_run_has_deleted(run):
    stages = {"a": 0, "b": 1, "c": 1}
    group = start_workers(run, stages, {"checkpoint.keep_last": 6})
    group.kill("c")
    stale_step = len(group.read_commits("c"))
    for name in "ab":
        wait_for_durable_step(run, name, stale_step + 30)
    group.kill("a", "b")
    for name in "cab":
        group.start(name, stages[name], "--set=checkpoint.keep_last=1")
    wait_for_policy(group, "c", "1 1 ")
    pinned_steps = [int(path.name.split("-")[0])
                    for path in group.get_directory("c").glob("pins/*")]
    assert [step for step in pinned_steps if step <= stale_step] == []


def test_a_removal_on_another_worker_does_not_end_the_pins_of_a_repeated_change(run):
    stages = {"a": 0, "b": 1}
    group = start_workers(run, stages, ALL_SNAPSHOTS)

    def run_steps(*arguments):
        step = len(group.read_commits("a")) + 12
        for name, stage in stages.items():
            group.start(name, stage, *arguments)
        for name in stages:
            wait_for_durable_step(run, name, step)
            wait_for_policy(group, name, "1 2 1000 " if arguments else "1 2 5 ")
            wait_until(lambda: any(group.get_directory(name).glob("pins/5-*")), "step 5 is pinned")
        group.kill(*stages)

    group.kill(*stages)
    run_steps(RARE_SNAPSHOTS)
    stages["c"] = 1
    run_steps()
    for path in group.get_directory("c").glob("runs/*/checkpoints/step000000005-*"):
        path.unlink()
    check_success(run_farpipe("pin", group.get_directory("c"), "--remove"))
    run_steps(RARE_SNAPSHOTS)
    assert "step 5: stages 0 1, pinned" in list_pins(*map(group.get_directory, stages))


@pytest.mark.parametrize("option, policy_prefix", [(RARE_SNAPSHOTS, "1 2 1000 "),
                                                   ("--set=checkpoint.keep_last=3", "1 3 5 ")])
def test_a_full_disk_serves_its_checkpoints_and_records_the_change_later(run, faults, option,
                                                                         policy_prefix):
    group = start_workers(run, {"a": 0, "b": 1}, ALL_SNAPSHOTS)
    group.kill("a", "b")
    faults.set_rules("write /b/retention errno 28", "create /b/pins/ errno 28")
    group.start("b", 1, option)
    wait_until(lambda: len(run.read_events("b", "start")) == 2, "b opens its store")
    status = json.loads(check_success(group.query("status", "b", "--json")).stdout)
    assert status["last_commit"]["step"] >= 12
    group.start("a", 0, option)
    wait_until(lambda: "No space left" in (run.directory / "b.log").read_text(), "a write fails")
    faults.set_rules()
    wait_for_policy(group, "b", policy_prefix)
    assert any(group.get_directory("b").glob("pins/5-*")) == (option == RARE_SNAPSHOTS)
    assert "b" in group.list_holders(5, 1)
