"""Workers with different [checkpoint] settings."""

from archive_helpers import ArchivedCluster, list_archived_steps, list_keys
from launched_run import ENDLESS_RUN, FIXED_STAGES, wait_until


def test_stages_with_different_snapshot_intervals_complete_both_in_the_archive(run):
    archive = run.directory / "archive"
    cluster = ArchivedCluster(run, archive, {"a": (0, "east"), "b": (1, "east")},
                              {**ENDLESS_RUN, **FIXED_STAGES, "checkpoint.snapshot_every": 13})
    cluster.start_members(names="a")
    cluster.start_members("--set=checkpoint.snapshot_every=17", names="b")
    cluster.wait_for_log("a", "worker b has other [checkpoint] settings")
    for interval, other_interval in [(13, 17), (17, 13)]:
        wait_until(lambda: any(step % interval == 0 and step % other_interval != 0
                               for _, step in list_archived_steps(list_keys(archive))),
                   f"the archive has a snapshot of the interval {interval} only")
