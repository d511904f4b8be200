"""Forks after a machine has changed its address, was replaced, or had a hung disk."""

import json

from fork_helpers import ALL_SNAPSHOTS, read_runs
from launched_run import ENDLESS_RUN, FIXED_STAGES, run_farpipe, wait_until
from test_fork_survey import assert_fork_waits, start_workers, wait_for_roster
from test_successive_forks import StaticAddressGroup

LIVE_SETTINGS = {"optimizer.learning_rate": 0.001}


def wait_for_survey(group, name):
    wait_until(lambda: "Switching to a fork" in group.read_log(name)
               or "the fork is waiting" in group.read_log(name), f"the survey of {name} ends")


def test_stale_worker_with_a_new_address_does_not_fork_alone(run):
    group = StaticAddressGroup(run, {**ENDLESS_RUN, **ALL_SNAPSHOTS})
    start_workers(group, {"a": None, "b": None})
    group.wait_for_step("a", 20)
    group.start("c", None)
    group.wait_for_step("c", len(group.read_commits("a")) + 20)
    wait_for_roster(group, "a", "bc")
    group.kill("a")
    group.wait_for_step("b", len(group.read_commits("b")) + 20)
    group.fork("b", LIVE_SETTINGS)
    group.stop_workers("b")
    group.addresses["a"] = group.addresses["a"].replace("127.0.0.1", "127.0.0.2")
    group.start("a", None, "--fork-at", 15, "--set=training.steps=2000000")
    wait_for_survey(group, "a")
    has_forked = "Switching to a fork" in group.read_log("a")
    assert not has_forked, "worker a has forked without an answer of b or c"


def test_empty_worker_that_met_a_stale_worker_counts_in_the_survey(run):
    group = StaticAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})
    group.start("b", 1, site="west")
    start_workers(group, {"a": 0, "c": 0})
    group.wait_for_step("a", 12)
    wait_for_roster(group, "a", "bc")
    group.kill("a")
    fork_step = group.fork("b", LIVE_SETTINGS) // 5 * 5 + 10
    wait_until(lambda: "c" in group.list_holders(fork_step, 1)
               and "c" in group.list_holders(fork_step, 0), "c holds both stages")
    group.wait_for_step("c", fork_step, run_count=2)
    group.stop_workers("b")
    options = ["--fork-at", fork_step, "--set=training.steps=2000000"]
    group.start("d", 1, *options, site="west")
    group.start("a", 0, *options)
    wait_until(lambda: "more of the workers" in group.read_log("a"), "d has answered a")
    group.start("c", 0, *options)
    wait_until(lambda: len(read_runs(group.get_directory("c"))) == 3, "c counts d, and forks")


def test_fork_with_a_hung_disk_starts_a_new_event_log(run, faults):
    group = StaticAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS,
                                     "runtime.disk_timeout_ms": 3000})
    start_workers(group, {"a": 0, "b": 1, "c": 0, "d": 1})
    group.wait_for_step("c", 20)
    faults.set_rules("sync workers/c delay 6000")
    wait_until(lambda: "no progress" in json.dumps(
        json.loads(group.query("status", "a", "--json").stdout)["alerts"]), "the disk of c hangs")
    group.fork("a", LIVE_SETTINGS, "--fork-at", 10)
    wait_until(lambda: group.read_log("c").count("Joined run") == 2, "c joins the fork")
    group.wait_for_step("a", len(group.read_commits("a")) + 10, run_count=2)
    faults.set_rules()
    group.wait_for_step("c", 40, run_count=2)
    group.stop_workers("a")
    result = run_farpipe("verify", *[group.get_directory(name) / "parents/0" for name in "abcd"])
    has_event_log = (group.get_directory("c") / "events.jsonl").exists()
    assert (has_event_log, result.returncode) == (True, 0), result.stdout[-300:]


def test_advice_of_a_waiting_fork_keeps_the_settings_of_the_file(run):
    group = StaticAddressGroup(run, {**ENDLESS_RUN, **ALL_SNAPSHOTS})
    start_workers(group, {"a": None, "b": None})
    group.wait_for_step("a", 12)
    wait_for_roster(group, "a", "b")
    group.stop_workers("a")
    run.config_path.write_text(run.config_path.read_text().replace("= 1000000", "= 2000000"))
    group.start("a", None, "--fork-at", 5)
    assert_fork_waits(group, "a", "b")
    advice = next(line for line in group.read_log("a").splitlines() if "are retired" in line)
    names_file = "CONFIG" in advice or "configuration" in advice or str(run.config_path) in advice
    run.start_process(
        ["fork", group.get_directory("a"), *([run.config_path] if names_file else []),
         *group.secret_option, "--fork-at", 5], run.directory / "fork.log")
    group.wait_for_step("a", 0, run_count=2)
    definition = str(read_runs(group.get_directory("a"))[-1]["definition"])
    assert "training.steps = 2000000" in definition, "the fork lacks the file's training.steps"
