"""The command that rolls back an excluded machine's steps names what later forks have changed."""

import re
import shlex

from fork_helpers import ALL_SNAPSHOTS
from launched_run import (ENDLESS_RUN, FIXED_STAGES, TIMEOUT_SECONDS, check_success, run_farpipe,
                          wait_until)
from test_faulty_machine_limits import cluster  # noqa: F401


def test_advice_after_a_fork_with_another_learning_rate_runs(run, cluster):  # noqa: F811
    """S554."""
    def wait_for_commits(name, count):
        assert cluster.wait_for_step(name, len(cluster.read_commits("s0a")) + count)

    cluster.configure(["s0a", "s1a", "s1b", "s1c", "s1d"],
                      {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS}, ["s0a", "s1a"])
    for name in ["s0a", "s1a"]:
        cluster.start_worker(name)
    wait_for_commits("s1a", 20)
    cluster.start_worker("s1b", fault_name="update_rounding")
    wait_for_commits("s1b", 10)
    cluster.processes["s1a"].kill()
    cluster.processes["s1a"].wait()
    cluster.switch_path.touch()
    wait_for_commits("s1b", 20)
    check_success(run_farpipe("fork", cluster.addresses["s0a"], "--secret-file",
                              cluster.secret_path, "--set=optimizer.learning_rate=0.004"))
    for name in ["s1c", "s1d"]:
        cluster.start_worker(name)
    assert cluster.processes["s1b"].wait(TIMEOUT_SECONDS) == 1
    advice = wait_until(lambda: cluster.read_status("s0a")["unaudited_exclusions"].get("s1b"),
                        "the status has the advice")
    words = shlex.split(re.search(r"roll back with `farpipe ([^`]*)`", advice)[1])
    words[words.index("FILE")] = cluster.secret_path
    # The absent workers are not this test's subject.
    check_success(run_farpipe(*words, "--force", "--dry-run"))
