"""While a client holds the lease on retention, the run commits and deletes nothing."""

import json
import re
import signal

import pytest
from launched_run import ENDLESS_RUN, TIMEOUT_SECONDS, check_success, run_farpipe, wait_until
from test_mirroring import machines  # noqa: F401

FEW_CHECKPOINTS = {**ENDLESS_RUN, "checkpoint.snapshot_every": 100000,
                   "runtime.disk_timeout_ms": 600000}


def list_steps(cluster, name):
    return {int(re.match(r"step(\d+)", path.name)[1]) for path in cluster.list_checkpoints(name)}


def test_lease_of_a_suspended_fork_expires_and_the_fork_is_refused(run, machines):  # noqa: F811
    machines.configure(FEW_CHECKPOINTS)
    machines.start_workers("a0", "a0x", "a1", "a1x", "a1y")
    machines.wait_for_step("a1y", 5)
    # The fork waits for the disk of a1y, and holds the lease of the others meanwhile.
    machines.faults.set_rules("write a1y/commits/ block 1")
    wait_until(lambda: machines.faults.has_blocked(1), "the disk of a1y hangs")
    fork = run.start_process(["fork", machines.get_address("a0"), "--secret-file",
                              machines.secret_path, "--set", "optimizer.learning_rate=0.001"],
                             run.directory / "fork.log")
    wait_until(lambda: len(list_steps(machines, "a0")) > 10, "the run commits under the lease",
               [fork])
    fork.send_signal(signal.SIGSTOP)
    steps = list_steps(machines, "a0")
    wait_until(lambda: not steps & list_steps(machines, "a0"), "the lease expires")
    fork.send_signal(signal.SIGCONT)
    assert fork.wait(TIMEOUT_SECONDS) == 1
    assert "the lease on retention has expired" in (run.directory / "fork.log").read_text()
    status = check_success(machines.run_client("status", machines.get_address("a0"), "--json"))
    assert not json.loads(status.stdout)["forks"]


def test_export_keeps_its_step_during_the_download(run, machines):  # noqa: F811
    machines.configure(FEW_CHECKPOINTS)
    machines.start_workers("a0", "a1")
    machines.wait_for_step("a1", 5)
    # Only the answers to clients read checkpoints, so each step would expire many times.
    machines.faults.set_rules("read .checkpoint delay 100")
    result = check_success(machines.run_client("evaluate", machines.get_address("a0"),
                                               "--data", run.directory / "val.bin"))
    assert result.stderr == ""
    step = json.loads(result.stdout)["step"]
    wait_until(lambda: step not in list_steps(machines, "a0"), "the released step expires")


@pytest.mark.sanitized
def test_pin_by_address_is_durable_on_every_worker_when_it_returns(run, machines):  # noqa: F811
    names = ["a0", "a1", "b1"]
    machines.configure({**ENDLESS_RUN, "checkpoint.keep_snapshots": 1000})
    machines.start_workers(*names)
    for name in names:
        machines.wait_for_step(name, 12)
    result = machines.run_client("pin", machines.get_address("b1"), "--step", 3)
    assert result.returncode == 1 and "has a checkpoint of step 3" in result.stderr
    result = check_success(machines.run_client("pin", machines.get_address("b1"), "--step", 10))
    assert all(len(list(run.get_worker_directory(name).glob("pins/*"))) == 1 for name in names)
    assert result.stderr == "" and "step 10: stages 0 1, pinned" in result.stdout
    assert "step 10: stages 0 1, pinned" in machines.run_client(
        "pin", machines.get_address("a0")).stdout
    assert "--secret-file is required" in run_farpipe("pin", machines.get_address("a0")).stderr
    check_success(machines.run_client("stop", machines.get_address("a0")))
    assert [machines.processes[name].wait(TIMEOUT_SECONDS) for name in names] == [3, 3, 3]
