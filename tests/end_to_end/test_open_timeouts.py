"""Expected failures for open bugs of timeouts. journal/bugs.md lists the bugs."""

import time

from known_bugs import expect_failure
from launched_run import ENDLESS_RUN, TIMEOUT_SECONDS
from worker_cluster import FixedAddressGroup


def check_log_never_has(group, name, text):
    """Passes only after the harness's timeout, so a slow machine cannot hide `text`."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        assert text not in group.read_log(name)
        time.sleep(0.1)


def test_idle_session_survives_a_peer_with_a_longer_timeout(run):
    """Stage 2 has no worker, so b has only heartbeats to send."""
    group = FixedAddressGroup(run, {**ENDLESS_RUN, "model.layers_per_stage": [1, 1, 1]}, "ab")
    group.start("a", 0, "--set=runtime.peer_timeout_ms=1500")
    group.start("b", 1, "--set=runtime.peer_timeout_ms=600000")
    group.wait_for_log("b", "Joined run")
    with expect_failure("A411"):
        check_log_never_has(group, "a", "no input for")
