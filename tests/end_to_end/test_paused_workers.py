"""`worker --paused` serves requests, but computes and deletes nothing, and does not exit."""

import re
import shutil
import tomllib

import pytest
from fork_helpers import ALL_SNAPSHOTS, read_commits, read_runs, run_printed_fork, train_commits
from launched_run import ENDLESS_RUN, FIXED_STAGES, check_success, run_farpipe, wait_until
from test_int8_runs import check_continued, extract_run
from worker_cluster import FixedAddressGroup

STAGES = {"a": 0, "b": 1}


def list_checkpoints(group, name):
    return {path.name for path in group.get_directory(name).rglob("*.checkpoint")}


def list_alerts(status):
    return {(alert["kind"], alert["subject"]) for alert in status["alerts"]}


@pytest.mark.sanitized
def test_finished_run_is_served_and_extended(run):
    group = FixedAddressGroup(run, {"training.steps": 10})
    group.start_workers(STAGES)
    assert group.wait_for_exit() == [0, 0]
    status = group.start_paused(STAGES)
    assert (status["phase"], status["last_commit"]["step"]) == ("paused", 10)
    assert ("paused", "") in list_alerts(status) and not status["is_overdue"]
    check_success(group.query("export", "a", "--output", run.directory / "model"))
    check_success(group.query("pin", "a", "--step", 5))
    assert re.search("step 5: .*pinned", check_success(group.query("pin", "b")).stdout)
    assert group.fork("a", {"training.steps": 14}) == 10
    group.wait_for_pause(STAGES)
    group.kill("a", "b")  # The fork is durable when the command returns.
    assert [len(read_runs(group.get_directory(name))) for name in "ab"] == [2, 2]
    assert len(group.read_commits("a")) <= 10
    group.start_workers(STAGES)
    assert group.wait_for_exit() == [0, 0]
    train_commits(run)
    assert group.read_commits("a") == train_commits(run, "train", 10, {"training.steps": 14})


def test_paused_cluster_takes_the_edited_configuration_of_its_fork(run):
    """An empty replacement joins too, and the lower retention deletes nothing."""
    group = FixedAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})
    group.start_workers(STAGES)
    group.wait_for_step("b", 30)
    group.stop_workers("a")
    checkpoints = {name: list_checkpoints(group, name) for name in "ab"}
    group.edit_config({"optimizer.learning_rate": 0.001, "checkpoint.keep_snapshots": 1})
    stages = {**STAGES, "c": 1}
    last_step = group.start_paused(stages)["last_commit"]["step"]
    assert "optimizer.learning_rate = 0.001" in group.read_log("a")
    assert group.fork("a", {}, run.config_path) == last_step
    assert group.wait_for_pause(stages)["forks"][0]["step"] == last_step
    assert f"Stopped after step {last_step}." in check_success(group.query("stop", "a")).stdout
    assert set(group.wait_for_exit()) == {3}
    assert {name: list_checkpoints(group, name) for name in "ab"} == checkpoints
    assert not list_checkpoints(group, "c")
    group.start_workers(stages)
    group.wait_for_step("c", last_step + 3, run_count=2)


def test_other_workers_continue_without_a_paused_one(run):
    group = FixedAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, "checkpoint.keep_snapshots": 1})
    group.start_workers({**STAGES, "c": 1})
    wait_until(lambda: list_checkpoints(group, "c") and group.read_commits("c"), "c has a state")
    group.kill("c")
    checkpoints = list_checkpoints(group, "c")
    group.start("c", 1, "--paused")
    group.wait_for_pause("c")
    group.wait_for_step("c", len(group.read_commits("a")) + 30)
    status = group.read_status("a")
    assert status["phase"] == "training" and ("worker_paused", "c") in list_alerts(status)
    assert ("worker_error", "c") not in list_alerts(status)
    group.wait_for_step("c", group.fork("a", {"optimizer.learning_rate": 0.001}) + 3, run_count=2)
    group.kill("b")
    group.wait_for_status("a", lambda status: status["phase"] == "stalled"
                          and "worker c is paused" in status["waiting_for"], "a names the pause")
    group.stop_workers("c")
    assert list_checkpoints(group, "c") == checkpoints


def test_paused_worker_supplies_the_only_copy_and_outlasts_the_end(run):
    group = FixedAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES})
    group.start_workers(STAGES)
    group.wait_for_step("b", 6)
    group.stop_workers("a")
    final_step = len(group.read_commits("b")) + 10
    group.fork_paused(STAGES, {"training.steps": final_step})
    shutil.rmtree(group.get_directory("a"))
    group.start("b", 1, "--paused")
    group.start_workers({"c": 0, "d": 1})
    assert group.wait_for_exit("cd") == [0, 0]
    status = group.wait_for_status("b", lambda status: status["phase"] == "paused", "b is alone")
    assert status["last_commit"]["step"] == final_step
    group.stop_workers("b")


@pytest.mark.parametrize("option", ["--paused", "--resume-only"])
def test_empty_workers_start_no_run(run, option):
    group = FixedAddressGroup(run, ENDLESS_RUN)
    group.start("a", 0, option, join="")
    assert group.wait_for_exit() == [1]
    assert f"holds no run, and {option} starts no new one" in group.read_log("a")
    group.start_workers(STAGES, option, join="ab")
    for name in "ab":
        status = group.wait_for_status(name, lambda status: status["is_overdue"], "it has waited")
        assert status["phase"] == "starting" and "holds no run" in status["waiting_for"]
        assert not group.get_directory(name).exists()


def test_advice_after_a_divergence_continues_the_run(run):
    group = FixedAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})
    group.start_workers(STAGES)
    group.wait_for_step("b", 20)
    group.query("fork", "a", "--set=optimizer.learning_rate=1e30")
    assert group.wait_for_exit() == [1, 1]
    advice = group.read_log("a")
    assert "The run diverged" in advice and "--paused" in advice
    group.start_paused(STAGES)
    run_printed_fork(advice)
    fork_step = group.wait_for_pause(STAGES)["forks"][-1]["step"]
    group.stop_workers("a")
    group.start_workers(STAGES)
    group.wait_for_step("b", fork_step + 20, run_count=3)


def test_workers_of_a_retired_int8_run_pause_until_its_fork(run):
    group = FixedAddressGroup(run, {}, names=["s0a", "s1a"])
    shutil.copytree(extract_run("launch", run.directory), run.output_directory)
    last_step = len(read_commits(run.output_directory))
    stages = {worker["name"]: worker["stage"]
              for worker in tomllib.loads(run.config_path.read_text())["cluster"]["workers"]}
    group.start_workers(stages, join=["s0a", "s1a"])
    assert "training.int8_version=2" in group.wait_for_pause(stages)["waiting_for"]
    run_printed_fork(group.read_log("s0a"))
    assert set(group.wait_for_exit()) == {0}
    check_continued(group.get_directory("s1a"), run.directory, last_step - 1)


@pytest.mark.parametrize("option", [["--fork-at", 5], ["--revert", "data"]])
def test_removed_options_name_their_replacement(run, option):
    group = FixedAddressGroup(run, ENDLESS_RUN)
    group.start("a", 0, *option, "--set=training.steps=9")
    assert group.wait_for_exit() == [1]
    log = group.read_log("a")
    assert "--paused" in log and f"fork {group.get_address('a')} " in log
    assert "--set training.steps=9" in log and not group.get_directory("a").exists()


def test_help_omits_the_launchers_options():
    text = check_success(run_farpipe("worker", "--help")).stdout
    assert "--paused" in text and "--resume-only" in text
    assert not any(name in text for name in ["--report-fd", "--fault-fd", "--fork-at", "--revert"])
