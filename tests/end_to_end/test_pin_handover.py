"""A worker says that it has drained only if the workers that stay have its pinned states."""

import re
import signal

from launched_run import ENDLESS_RUN, FIXED_STAGES, check_success, run_farpipe
from run_layout import list_checkpoint_paths
from worker_cluster import FixedAddressGroup

# Steps stay until they are pinned, and a drain has no snapshots to hand over.
KEPT_STEPS = {**ENDLESS_RUN, **FIXED_STAGES, "checkpoint.keep_last": 1000,
              "checkpoint.snapshot_every": 1000000}


def test_drain_hands_over_a_new_pin_of_an_abandoned_step(run):
    """The abandoned steps do not expire, because the fork reaches no snapshot."""
    group = FixedAddressGroup(run, {**KEPT_STEPS, "runtime.grace_period_ms": 150000})
    group.start_workers({"a": 0, "b": 0, "c": 1, "d": 1}, join="abcd")
    for name in "abcd":
        group.wait_for_step(name, 12)
    check_success(group.query("pin", "a", "--step", 5))
    group.fork("a", {"optimizer.learning_rate": 0.01}, "--fork-at", 5)
    for name in "abcd":
        group.wait_for_step(name, 8, run_count=2)
    check_success(group.query("pin", "a", "--step", 10, "--run", 0))
    for name in "cd":
        group.processes[name].terminate()
    assert group.wait_for_exit("cd") == [-signal.SIGTERM] * 2
    # The second text replaces the first if a step was computed while the fork's command ran.
    pattern = "Drained after|with a handover, but .* that no fork listed"
    assert all(re.search(pattern, group.read_log(name)) for name in "cd")
    check_success(run_farpipe("export", *map(group.get_directory, "ab"), "--step", 10, "--run", 0,
                              "--output", run.directory / "export"))


def test_drain_names_a_pin_that_it_cannot_read(run, faults):
    """Only b and c have stage 1 of the pinned step, and their files are intact."""
    group = FixedAddressGroup(run, {**KEPT_STEPS, "runtime.grace_period_ms": 10000})
    group.start_workers({"a": 0, "d": 0, "b": 1, "c": 1}, join="abcd")
    group.wait_for_step("a", 15)
    check_success(group.query("pin", "a", "--step", 5))
    faults.set_rules(*(f"read {name}/checkpoints/step000000005 errno 5" for name in "bc"))
    for name in "bc":
        group.processes[name].terminate()
    assert group.wait_for_exit("bc") == [-signal.SIGTERM] * 2
    has_copy = any(list_checkpoint_paths(group.get_directory(name), 5, 1) for name in "ad")
    assert has_copy or not all("Drained after" in group.read_log(name) for name in "bc")
