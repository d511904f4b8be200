"""`stop` during a start that takes longer than runtime.disk_timeout_ms."""

import os
import re

import pytest
from fork_helpers import read_commits
from launched_run import ENDLESS_RUN, check_success
from test_mirroring import machines  # noqa: F401


def list_store_paths(directory, names):
    return [os.path.relpath(path, directory.parent)
            for name in names for path in directory.rglob(name)]


def test_stop_through_a_new_worker_names_no_step_while_logs_are_unread(machines):  # noqa: F811
    machines.configure({**ENDLESS_RUN, "checkpoint.snapshot_every": 1,
                        "checkpoint.keep_snapshots": 20, "checkpoint.history_mib": 0})
    machines.start_workers("a0", "b1")
    for name in ("a0", "b1"):
        machines.wait_for_step(name, 20)
    for name in ("a0", "b1"):
        machines.retire_worker(name)
    machines.faults.set_rules("read a0/checkpoints/ delay 600", "read b1/checkpoints/ delay 600")
    machines.start_workers("a0", "b1", "a0x")
    machines.wait_for_status("a0x", lambda status: len(status["workers"]) == 3)

    output = check_success(machines.run_client("stop", machines.get_address("a0x"))).stdout
    assert all(int(step) >= 20 for step in re.findall(r"step (\d+)", output)), output


def test_stop_through_a_stale_worker_names_no_earlier_step(run, machines):  # noqa: F811
    machines.configure({**ENDLESS_RUN, "checkpoint.snapshot_every": 1,
                        "checkpoint.keep_snapshots": 20, "checkpoint.history_mib": 0})
    machines.start_workers("a0", "b1", "a0x")
    machines.wait_for_step("a0x", 2)
    machines.retire_worker("a0x")
    step = len(read_commits(run.get_worker_directory("a0x"))) + 20
    for name in ("a0", "b1"):
        machines.wait_for_step(name, step)
    for name in ("a0", "b1"):
        machines.retire_worker(name)
    machines.faults.set_rules("read a0/checkpoints/ delay 600", "read b1/checkpoints/ delay 600")
    machines.start_workers("a0", "b1", "a0x")
    machines.wait_for_status("a0x", lambda status: sum(
        worker["state"] != "unreachable" for worker in status["workers"]) == 3)

    output = check_success(machines.run_client("stop", machines.get_address("a0x"))).stdout
    assert all(int(named) >= step for named in re.findall(r"step (\d+)", output)), output


@pytest.mark.parametrize("fault, names", [("errno 5", ["metadata", "commits", "checkpoints"]),
                                          ("block 1", ["checkpoints"])], ids=["error", "hang"])
def test_stop_through_a_stale_worker_names_no_step_while_the_other_disks_have_failed(
        run, machines, fault, names):  # noqa: F811
    machines.configure({**ENDLESS_RUN, "runtime.disk_timeout_ms": 3000})
    machines.start_workers("a0", "b1", "a0x")
    machines.wait_for_step("a0x", 2)
    machines.retire_worker("a0x")
    step = len(read_commits(run.get_worker_directory("a0x"))) + 20
    for name in ("a0", "b1"):
        machines.wait_for_step(name, step)
    for name in ("a0", "b1"):
        machines.retire_worker(name)
    machines.faults.set_rules(*[
        f"read {path} {fault}" for name in ("a0", "b1")
        for path in list_store_paths(run.get_worker_directory(name), names)])
    machines.start_workers("a0", "b1", "a0x")
    machines.wait_for_status("a0x", lambda status: sum(
        worker["has_disk_error"] for worker in status["workers"]) == 2)

    output = check_success(machines.run_client("stop", machines.get_address("a0x"))).stdout
    assert all(int(named) >= step for named in re.findall(r"step (\d+)", output)), output
    assert "has a disk error" in output
