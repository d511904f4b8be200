"""F404: the run continues while `fork` works."""

import re

from fork_helpers import format_overrides, read_commits
from launched_run import ENDLESS_RUN, FIXED_STAGES, check_success
from run_layout import list_run_directories
from worker_cluster import FixedAddressGroup


def test_live_fork_names_what_it_abandons_and_lists_only_what_can_be_pinned(run):
    # Without a snapshot, no abandoned step expires.
    group = FixedAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES,
                                    "checkpoint.snapshot_every": 1000000}, names="ab")
    group.start_workers({"a": 0, "b": 1})
    group.wait_for_step("a", 10)

    def fork_workers(learning_rate, *arguments):
        overrides = format_overrides({"optimizer.learning_rate": learning_rate})
        return check_success(group.query("fork", "a", *overrides, *arguments)).stdout

    output = fork_workers(0.001)
    fork_step = int(re.search(r"at step (\d+)", output)[1])
    match = re.search(rf"committed steps {fork_step + 1} to (\d+)", output)
    last_named_step = int(match[1]) if match else fork_step
    for name in "ab":
        group.wait_for_step(name, fork_step + 20, run_count=2)
        abandoned_commits = read_commits(list_run_directories(group.get_directory(name))[0])
        assert len(abandoned_commits) <= last_named_step, output

    output = fork_workers(0.002, "--fork-at", fork_step)
    steps = re.search(r"^  --run 1 --step ([\d,]+)$", output, re.MULTILINE)[1]
    check_success(group.query("pin", "a", "--run", 1, "--step", steps))
