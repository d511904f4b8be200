"""SIGTERM to the workers of a run that has excluded a faulty worker."""

import pytest
from test_drain import (STAGES, check_commits_match_trainer, drain_workers, start_group,
                        wait_for_computed_step)
from test_hardware_faults import preload_hardware_fault


@pytest.mark.parametrize("faulty_machine", ["s1b", "b1"], ids=["own_machine", "shared_machine"])
def test_drain_commits_the_computed_steps_after_an_exclusion(run, faulty_machine):
    group = start_group(run)
    with preload_hardware_fault(run, "rounding"):
        group.start("s1b", 1, "--machine", faulty_machine, is_refused=True)
    assert group.wait_for_exit(["s1b"]) == [1]
    computed_step = wait_for_computed_step(group, "a0", wait_for_computed_step(group, "a0", 1) + 20)
    drain_workers(group, list(STAGES))
    commits = max(map(group.read_commits, STAGES), key=len)
    assert len(commits) >= computed_step
    check_commits_match_trainer(run, commits)
