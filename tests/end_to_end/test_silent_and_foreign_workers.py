"""A worker that falls silent during a command, and an address that another job has taken."""

import signal

from launched_run import ENDLESS_RUN, FIXED_STAGES, TIMEOUT_SECONDS, wait_until, write_secret
from test_mirroring import machines  # noqa: F401
from worker_cluster import FixedAddressGroup


def test_stop_asks_another_worker_if_the_first_falls_silent(run, machines):  # noqa: F811
    """A403. The blocked write is that of the stop, unless the run has reached step 1000."""
    machines.configure({**ENDLESS_RUN, "checkpoint.commit_every": 1000,
                        "checkpoint.snapshot_every": 100000, "runtime.disk_timeout_ms": 600000})
    machines.start_workers("a0", "a0x", "a1")
    machines.wait_for_status("a0x", lambda status: len(status["workers"]) == 3 and (
        status["last_computed"] or {"step": 0})["step"] >= 10)
    machines.faults.set_rules("write checkpoints/ block 1")
    log_path = run.directory / "stop.log"
    addresses = ",".join(map(machines.get_address, ["a0x", "a0"]))
    stop = run.start_process(["stop", addresses, "--secret-file", machines.secret_path], log_path)
    wait_until(lambda: machines.faults.has_blocked(1), "the stop saves a state")
    machines.processes["a0x"].send_signal(signal.SIGSTOP)
    machines.faults.set_rules()

    assert stop.wait(TIMEOUT_SECONDS) == 0
    assert f"Worker a0x at {machines.get_address('a0x')} was unreachable" in log_path.read_text()
    assert [machines.processes[name].wait(TIMEOUT_SECONDS) for name in ("a0", "a1")] == [3, 3]


def test_a_foreign_secret_ends_no_stored_worker(run):
    """A418. The only join address of a and b is that of x, which has another secret by then."""
    group = FixedAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES}, names="ab")
    group.start_workers({"a": 0, "b": 1})
    group.wait_for_step("b", 3)
    for name, other in ["ab", "ba"]:
        metadata_path = group.get_directory(name) / "metadata"
        wait_until(lambda: metadata_path.exists()
                   and group.get_address(other).encode() in metadata_path.read_bytes(),
                   f"{name} has stored the address of {other}")
    group.kill("a", "b")
    own_secret_option = group.secret_option
    group.secret_option = ["--secret-file", run.directory / "other_secret"]
    write_secret(run.directory / "other_secret")
    group.start("x", 0, join="")
    group.wait_for_log("x", "is reachable at")
    group.secret_option = own_secret_option

    group.start_workers({"a": 0, "b": 1}, join="x")
    group.wait_for_log("a", "the secrets differ")
    group.wait_for_step("b", len(group.read_commits("b")) + 5)
    step = group.fork("a", {"optimizer.learning_rate": 0.001})
    group.wait_for_step("b", step + 5, run_count=2)
