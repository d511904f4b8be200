"""A worker whose disk hangs keeps answering during a fork, and follows it (A70)."""

import signal

from fork_helpers import ALL_SNAPSHOTS
from launched_run import ENDLESS_RUN, TIMEOUT_SECONDS, wait_until
from test_fork_quorum import wait_for_training
from worker_cluster import FixedAddressGroup

SETTINGS = {**ENDLESS_RUN, **ALL_SNAPSHOTS, "model.layers_per_stage": [1],
            "runtime.disk_timeout_ms": 1000}


def test_worker_answers_while_the_record_of_a_requested_fork_hangs(run, faults):
    group = FixedAddressGroup(run, SETTINGS)
    group.start("a", 0)
    group.wait_for_step("a", 10)
    faults.set_rules("sync /record.json block 1")
    client = run.start_process(["fork", group.get_address("a"), *group.secret_option, "--fork-at",
                                5, "--set=optimizer.learning_rate=0.001"],
                               run.directory / "fork.log")
    wait_until(lambda: faults.has_blocked(1), "a writes the record", [client])
    group.wait_for_status("a", lambda status: not status["forks"], "a answers")
    faults.set_rules()
    client.wait(TIMEOUT_SECONDS)
    group.wait_for_step("a", 10, run_count=2)


def test_worker_answers_while_its_reads_hang_after_a_fork_of_its_peers(run, faults):
    group = FixedAddressGroup(run, SETTINGS, names="abc")
    group.start_workers(dict.fromkeys("abc", 0))
    wait_for_training(group, "abc")
    for name in "abc":
        group.wait_for_step(name, 10)
    group.processes["c"].send_signal(signal.SIGSTOP)
    wait_for_training(group, "ab")
    group.fork("a", {"optimizer.learning_rate": 0.001}, "--force", "--fork-at", 5)
    faults.set_rules("read workers/c/ block 1")
    group.processes["c"].send_signal(signal.SIGCONT)
    group.wait_for_log("c", "the disk's reads hang")
    group.wait_for_status("c", lambda status: not status["forks"], "c answers")
    faults.set_rules()
    group.wait_for_step("c", 10, run_count=2)
