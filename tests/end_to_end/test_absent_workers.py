"""Steering through a worker that was away, or while one is."""

import json
import resource
import signal

from fork_helpers import ALL_SNAPSHOTS, WorkerGroup, list_pins
from launched_run import ENDLESS_RUN, FIXED_STAGES, check_success, run_farpipe, wait_until
from run_layout import has_fork

SETTINGS = {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS, "checkpoint.snapshot_every": 20}


def test_a_worker_pins_a_step_that_only_others_store(run):
    group = WorkerGroup(run, SETTINGS)
    for name, stage in [("a", 0), ("b", 0), ("c", 1), ("d", 1)]:
        group.start(name, stage)
    wait_until(lambda: all(len(group.list_holders(20, stage)) >= 2 for stage in [0, 1]),
               "step 20 is mirrored")
    group.wait_for_step("a", 50)
    group.start("late", 0)
    group.wait_for_step("late", 50)
    directory = group.get_directory("late")
    assert "step 20:" not in list_pins(directory)
    result = check_success(run_farpipe("pin", directory, "--step", 20))
    assert "step 20: stages 0 1, pinned" in result.stdout and result.stderr == ""
    assert "step 20: no checkpoint here, pinned" in list_pins(directory)
    wait_until(lambda: ", pinned" in list_pins(group.get_directory("c")), "the others have the pin")
    for step in [21, 2_000_000]:
        result = run_farpipe("pin", directory, "--step", step)
        assert result.returncode == 1 and "the run does not retain one" in result.stderr


def test_a_worker_with_a_full_disk_that_missed_a_fork_is_listed_and_follows(run):
    group = WorkerGroup(run, SETTINGS)
    for name, stage in [("a", 0), ("c", 1), ("d", 1)]:
        group.start(name, stage)
    group.start("full", 0, limit=lambda: signal.signal(signal.SIGXFSZ, signal.SIG_IGN))
    group.wait_for_step("full", 5)
    process = group.processes["full"]

    def set_file_size_limit(size_bytes):
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (size_bytes, resource.RLIM_INFINITY))

    def get_worker_status():
        status = json.loads(check_success(group.query("status", "a", "--json")).stdout)
        return {worker["name"]: worker for worker in status["workers"]}.get("full", {})

    set_file_size_limit(0)
    process.send_signal(signal.SIGSTOP)
    wait_until(lambda: get_worker_status()["state"] == "unreachable", "the pause is noticed")
    fork_step = group.fork("a", {"optimizer.learning_rate": 0.01})
    group.wait_for_step("a", fork_step + 5, run_count=2)
    process.send_signal(signal.SIGCONT)
    wait_until(lambda: "File too large" in get_worker_status().get("error", ""),
               "the fork's status has the worker and its disk error")
    assert not has_fork(group.get_directory("full"))

    set_file_size_limit(resource.RLIM_INFINITY)
    step = len(group.read_commits("a"))
    group.wait_for_step("full", step, run_count=2)
    assert group.read_commits("full")[:step] == group.read_commits("a")[:step]
    wait_until(lambda: get_worker_status().get("error") == "", "the disk error is gone")
