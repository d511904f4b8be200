"""A new run waits for every --join address, and says how to end that wait."""

import time

from launched_run import ENDLESS_RUN, TIMEOUT_SECONDS
from worker_cluster import FixedAddressGroup


def test_empty_workers_start_no_run_while_a_join_address_is_away(run):
    """Observes them for the harness's timeout, so a slow machine cannot hide a start."""
    group = FixedAddressGroup(run, ENDLESS_RUN, "abc")
    stages = {"b": 0, "c": 1}
    group.start_workers(stages, join="abc")
    advice = f"no new run starts until there is an answer from {group.get_address('a')},"
    group.wait_for_log("b", advice)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        assert "Joined run" not in group.read_log("b")
        time.sleep(0.1)
    group.wait_for_status("c", lambda status: advice in status["waiting_for"], "c names a")
    assert not any(group.get_directory(name).exists() for name in stages)

    for name, stage in stages.items():
        group.kill(name)
        group.start(name, stage, join="bc")
    group.wait_for_step("b", 1)
