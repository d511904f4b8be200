"""The advice after a divergence of a cluster that was restored from its archive."""

import re
import shlex

from archive_helpers import ArchivedCluster
from known_bugs import expect_failure
from launched_run import run_farpipe
from test_late_worker_advice import DIVERGING_RUN


def test_advice_of_a_restored_cluster_names_a_stored_step(run, faults):
    cluster = ArchivedCluster(run, run.directory / "archive", {"a": (0, "east"), "b": (1, "east")},
                              DIVERGING_RUN)
    faults.set_rules("create workers/a/checkpoints/step000000085 block 1")
    cluster.start_members()
    cluster.wait_for_archive("a", 80)
    cluster.lose_disks()
    faults.set_rules()
    cluster.start_members("--resume-only")
    assert cluster.wait_for_exit() == [1, 1]
    command = re.findall(r"^  \S+ (fork .*)", cluster.read_log("a"), re.MULTILINE)[-1]
    cluster.start_members("--paused")
    cluster.wait_for_pause("ab")
    result = run_farpipe(*shlex.split(command), "--dry-run")
    with expect_failure("S552"):
        assert result.returncode == 0, result.stderr
