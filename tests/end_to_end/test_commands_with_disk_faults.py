"""`fork`, `pin`, `stop` and restarts with slow or failing disks."""

import json
import os
import re
import shutil

import pytest
from fork_helpers import ALL_SNAPSHOTS, WorkerGroup, list_pins
from launched_run import (ENDLESS_RUN, FIXED_STAGES, check_success, read_json_lines, run_farpipe,
                          wait_until)
from test_mirroring import list_alerts, machines  # noqa: F401

FORK_OPTIONS = ["--set", "optimizer.learning_rate=0.002"]
long_test = pytest.mark.skipif(not os.environ.get("FARPIPE_LONG_TESTS"),
                               reason="takes minutes; set FARPIPE_LONG_TESTS")


def read_last_step(run, name):
    commits = read_json_lines(run.get_worker_directory(name) / "commits.jsonl")
    return commits[-1]["step"] if commits else 0


def read_status(cluster, name):
    result = cluster.run_client("status", cluster.get_address(name), "--json")
    return json.loads(result.stdout) if result.returncode == 0 else {}


def test_failed_fork_does_not_roll_back_at_a_restart(run, machines):  # noqa: F811
    machines.configure(ENDLESS_RUN)
    machines.start_workers("a0", "b1")
    machines.wait_for_step("a0", 10)
    # The rule matches the state directories, but not their files.
    machines.faults.set_rules(*[f"sync /{name}:inode errno 5" for name in ("a0", "b1")])
    result = machines.run_client("fork", machines.get_address("a0"), *FORK_OPTIONS)
    machines.faults.set_rules()
    assert "no worker accepted the fork" in result.stderr
    committed_step = read_last_step(run, "a0") + 40
    machines.wait_for_step("b1", committed_step)
    machines.retire_worker("b1")
    machines.start_workers("b1")
    status = wait_until(
        lambda: (reply := read_status(machines, "b1")).get("last_commit") and reply, "b1 rejoins")
    assert status["last_commit"]["step"] >= committed_step and not status["forks"]


def test_restart_of_a_finished_run_mirrors_new_pins(run, machines):  # noqa: F811
    names = ["a0", "a0x", "b1", "b1x"]
    steps = [6, 7, 8]
    machines.configure({"training.steps": 9, "checkpoint.keep_last": 4})
    machines.start_workers(*names)
    machines.wait_for_exits()
    check_success(run_farpipe("pin", *map(run.get_worker_directory, names),
                              "--step", ",".join(map(str, steps))))
    machines.faults.set_rules("sync checkpoints delay 2000")
    machines.start_workers(*names)
    machines.wait_for_exits()
    missing_copies = [
        (site, step, stage) for site in "ab" for step in steps for stage in range(2)
        if not any(f"-stage{stage}-" in path.name for name in names if name[0] == site
                   for path in machines.list_checkpoints(name, step))]
    assert not missing_copies, (run.directory / "a0.log").read_text().splitlines()[-1]


@long_test
def test_fork_continues_with_a_hung_disk(run, machines):  # noqa: F811
    machines.configure(ENDLESS_RUN)
    machines.start_workers("a0", "a0x", "a1")
    machines.wait_for_step("a1", 10)
    machines.faults.set_rules("sync workers/a1 delay 2000000")
    machines.wait_for_status("a0", lambda status: "worker_error" in list_alerts(status))
    machines.wait_for_step("a0", read_last_step(run, "a0") + 5)
    result = check_success(machines.run_client("fork", machines.get_address("a0"), *FORK_OPTIONS))
    fork_step = int(re.search(r"at step (\d+)", result.stdout)[1])
    machines.wait_for_status("a0", lambda status: status["forks"] and (
        status["last_commit"] or {}).get("step", 0) > fork_step)


def stop_with_many_snapshots(run, cluster, is_forked):
    cluster.configure({**ENDLESS_RUN, "checkpoint.snapshot_every": 1,
                       "checkpoint.keep_snapshots": 20, "checkpoint.history_mib": 0})
    cluster.start_workers("a0", "b1")
    cluster.wait_for_step("a0", 20)
    if is_forked:
        check_success(cluster.run_client("fork", cluster.get_address("a0"), *FORK_OPTIONS))
    cluster.wait_for_step("a0", max(read_last_step(run, "a0"), 20) + 5)
    check_success(cluster.run_client("stop", cluster.get_address("a0")))
    wait_until(lambda: cluster.list_exit_codes() == {3}, "the workers stop")
    return read_last_step(run, "a0")


@long_test
def test_forked_run_resumes_after_a_slow_start(run, machines):  # noqa: F811
    stop_with_many_snapshots(run, machines, is_forked=True)
    machines.faults.set_rules("read checkpoints/ delay 1000")
    machines.start_workers("a0", "b1")

    def count_switches():
        return (run.directory / "a0.log").read_text().count("is reachable at") - 3

    last_step = read_last_step(run, "a0")
    wait_until(lambda: count_switches() >= 3 or read_last_step(run, "a0") > last_step + 2,
               "the run advances or switches three times")
    assert read_last_step(run, "a0") > last_step + 2


def test_stop_during_a_slow_start_names_the_last_commit(run, machines):  # noqa: F811
    last_step = stop_with_many_snapshots(run, machines, is_forked=False)
    machines.faults.set_rules("read checkpoints/ delay 200")
    machines.start_workers("a0", "b1")
    machines.wait_for_status("a0", lambda status: len(status["workers"]) == 2)
    output = check_success(machines.run_client("stop", machines.get_address("a0"))).stdout
    assert all(int(step) >= last_step for step in re.findall(r"step (\d+)", output)), output


def test_pin_warns_if_no_second_disk_has_it(run, machines):  # noqa: F811
    machines.configure(ENDLESS_RUN)
    machines.start_workers("a0", "b1")
    machines.wait_for_step("a0", 10)
    wait_until(lambda: len(machines.list_checkpoints("a0", 5)) == 2, "step 5 is mirrored")
    machines.faults.set_rules("create workers/b1/ errno 30", "write workers/b1/ errno 30")
    result = check_success(run_farpipe("pin", run.get_worker_directory("a0"), "--step", 5))
    machines.wait_for_step("a0", read_last_step(run, "a0") + 10)
    for name in ("a0", "b1"):
        machines.retire_worker(name)
    shutil.rmtree(run.get_worker_directory("a0"))
    listing = check_success(run_farpipe("pin", run.get_worker_directory("b1"))).stdout
    assert "warning" in result.stderr or "pinned" in listing


def test_returning_worker_with_a_damaged_policy_pins_no_deleted_step(run):
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, "checkpoint.snapshot_every": 10000})
    for name, stage in [("a", 0), ("b", 1), ("c", 1), ("d", 0)]:
        group.start(name, stage)
    group.wait_for_step("c", len(group.read_commits("a")) + 40)
    group.kill("c")
    (group.get_directory("c") / "retention").write_text("damaged")
    group.wait_for_step("a", len(group.read_commits("a")) + 20)
    group.start("c", 1)
    group.wait_for_step("c", len(group.read_commits("a")) + 40)
    lines = list_pins(*map(group.get_directory, "abcd")).splitlines()
    assert [line for line in lines if "pinned" in line and "stages 0 1" not in line] == []


def test_pin_of_a_snapshot_on_slow_disks_is_not_removed(run, faults):
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})
    for name, stage in [("a", 0), ("b", 1), ("c", 1), ("d", 0)]:
        group.start(name, stage, "--machine", name)
    group.wait_for_step("d", 10)
    step = len(group.read_commits("a")) // 5 * 5 + 40
    group.wait_for_step("a", step + 5)
    wait_until(lambda: {"b", "c"} <= set(group.list_holders(step, 1)), "b and c store the step")
    faults.set_rules(*[f"sync workers/{name} delay 3000" for name in "bc"])
    result = run_farpipe("pin", group.get_directory("a"), "--step", step)
    assert result.returncode == 0, result.stderr
