"""Runs with a faulty machine, which hardware_faults.c emulates."""

import contextlib
import pathlib
import subprocess

import pytest
from known_bugs import expect_failure
from launched_run import (ENDLESS_RUN, FIXED_STAGES, create_fault, create_workers, remove_times,
                          wait_until)


@contextlib.contextmanager
def preload_hardware_fault(run, fault_name):
    """Worker s1b has the fault while the file fault_switch exists."""
    library_path = run.directory / "hardware_faults.so"
    subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-fexceptions", "-o", library_path,
                    pathlib.Path(__file__).with_name("hardware_faults.c")], check=True)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library_path))
        patch.setenv("HARDWARE_FAULT", fault_name)
        patch.setenv("HARDWARE_FAULT_WORKER", "workers/s1b")
        patch.setenv("HARDWARE_FAULT_SWITCH", str(run.directory / "fault_switch"))
        patch.setenv("HARDWARE_FAULT_LOG", str(run.directory / "corruptions"))
        yield


def start_faulty_launch(run, fault_name):
    with preload_hardware_fault(run, fault_name):
        return run.start_launch()


def compute_commits_with_fault(run, launcher):
    """Enables the fault. Returns the commits of the cluster and of `train`."""
    (run.directory / "fault_switch").touch()
    run.wait_for_step(len(run.read_commits()) + 30, launcher)
    run.kill_processes()
    commits = remove_times(run.read_commits())
    return commits, run.compute_reference_commits(len(commits))


@pytest.mark.parametrize("fault_name", ["accumulator", "message_bit", "checksum_bit"])
def test_replica_that_contradicts_itself_is_excluded(run, fault_name):
    run.configure(create_workers([1, 2, 1]),
                  {"model.layers_per_stage": [1, 1, 1], "training.microbatches": 16,
                   "compression.quantizer": "transform",  # Its entropy code detects a wrong bit.
                   "runtime.audit_every": 0, **ENDLESS_RUN, **FIXED_STAGES})
    launcher = start_faulty_launch(run, fault_name)
    wait_until(lambda: run.read_events("s1b", "add"), "s1b has computed a microbatch")
    (run.directory / "fault_switch").touch()
    wait_until(lambda: any(event.get("detail") == "s1b"
                           for event in run.read_events("s1a", "exclude")), "s1b is excluded")
    commits, expected_commits = compute_commits_with_fault(run, launcher)
    # Only an audit finds a flipped bit that leaves its message decodable.
    assert fault_name == "message_bit" or commits == expected_commits


def test_wrong_validation_pass_changes_no_commit(run):
    run.configure(create_workers([1, 3]),
                  {"model.layers_per_stage": [1, 1], "training.microbatches": 16,
                   "training.validation_microbatches": 16, **ENDLESS_RUN, **FIXED_STAGES})
    launcher = start_faulty_launch(run, "validation_rounding")
    wait_until(lambda: run.read_events("s1b", "update"), "s1b has applied an update")
    (run.directory / "fault_switch").touch()
    wait_until((run.directory / "corruptions").exists, "s1b has computed a wrong validation pass")
    wait_until(lambda: any(event.get("detail") == "s1b" for name in ["s1a", "s1c"]
                           for event in run.read_events(name, "exclude")), "s1b is excluded")
    commits, expected_commits = compute_commits_with_fault(run, launcher)
    assert commits == expected_commits


def test_only_remaining_replica_commits_nothing_wrong(run):
    run.configure(create_workers([2, 2]),
                  {"model.layers_per_stage": [1, 1], **ENDLESS_RUN, **FIXED_STAGES},
                  [create_fault("remove", "s1a", after_step=5)])
    launcher = start_faulty_launch(run, "update_rounding")
    run.wait_for_fault(0)
    run.wait_for_step(len(run.read_commits()) + 10, launcher)
    commits, expected_commits = compute_commits_with_fault(run, launcher)
    with expect_failure("H10"):
        assert commits == expected_commits
