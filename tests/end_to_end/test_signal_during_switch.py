"""SIGTERM to a worker that is recording a fork."""

import signal

from fork_helpers import read_commits
from launched_run import check_success, wait_until
from run_layout import get_run_directory
from worker_cluster import FixedAddressGroup


def test_report_of_the_earlier_run_gets_no_commit_of_the_fork(run, faults):
    """Run 1 rolls back to step 5 and commits nothing. Run 2 undoes that, and inherits 10 steps."""
    group = FixedAddressGroup(run, {"training.steps": 10, "runtime.disk_timeout_ms": 150000}, "a")
    group.start("a", None)
    assert group.wait_for_exit() == [0]
    group.start_paused({"a": None})
    check_success(group.query("pin", "a", "--step", 10))
    group.fork("a", {"training.steps": 20}, "--fork-at", 5)
    group.wait_for_pause("a")
    faults.set_rules("sync a/runs/2- block 1")
    run.start_process(["fork", group.get_address("a"), *group.secret_option, "--fork-at", 10,
                       "--run", 0, "--set", "training.steps=30"], run.directory / "fork.log")
    wait_until(lambda: faults.has_blocked(1), "the worker records the fork", [group.processes["a"]])
    group.processes["a"].terminate()
    faults.set_rules()
    assert group.wait_for_exit() == [-signal.SIGTERM]
    assert len(read_commits(get_run_directory(group.get_directory("a"), 1))) <= 5
