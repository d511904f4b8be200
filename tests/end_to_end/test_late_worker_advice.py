"""The advice of a worker that has joined after the loss began to rise."""

import re

from fork_helpers import run_printed_fork
from launched_run import ENDLESS_RUN, wait_until
from worker_cluster import FixedAddressGroup

# The weights grow by 6% per step. The loss rises from about step 60, and step 90 fails.
DIVERGING_RUN = {**ENDLESS_RUN, "optimizer.name": "adamw", "optimizer.learning_rate": 0.0206,
                 "optimizer.weight_decay": 100, "optimizer.decay_fraction": 0,
                 "checkpoint.snapshot_every": 20, "checkpoint.commit_every": 1,
                 "runtime.disk_timeout_ms": 600000, "runtime.rebalance_delay_ms": 0}
STAGES = {"a": 0, "b": 1, "c": 1}


def test_advice_names_a_stored_step_after_a_change_of_the_snapshot_interval(run, faults):
    """S538."""
    group = FixedAddressGroup(run, DIVERGING_RUN, names="abc")
    faults.set_rules("create workers/a/checkpoints/step000000070 block 1")
    group.start_workers({"a": 0, "b": 1})
    for name in "ab":
        group.wait_for_step(name, 69)
    group.kill("a", "b")

    group.edit_config({"checkpoint.snapshot_every": 7})
    faults.set_rules("create workers/a/checkpoints/step000000075 block 2")
    group.start_workers({"a": 0, "b": 1}, join="ab")
    group.wait_for_step("b", 74)
    group.start("c", 1)
    group.wait_for_step("c", 74)
    wait_until(lambda: any("c" in group.list_holders(step, 1) for step in range(74, 90)),
               "c has a checkpoint")
    faults.set_rules()
    assert group.wait_for_exit() == [1, 1, 1]

    advice = group.read_log("c")
    assert int(re.search(r"To continue from step (\d+) ", advice)[1]) <= 60, advice
    group.start_paused(STAGES)
    run_printed_fork(advice)
