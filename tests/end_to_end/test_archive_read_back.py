"""Restarted workers of a finished run verify the archive before it counts as a site."""

from archive_helpers import ArchivedCluster, find_state_path, flip_bit


def test_restarted_workers_repair_a_damaged_final_step_before_they_exit(run):
    archive = run.directory / "archive"
    cluster = ArchivedCluster(run, archive, {"a": (0, "east"), "b": (1, "east")},
                              {"training.steps": 10, "checkpoint.archive_is_off_site": True})
    cluster.start_members()
    assert set(cluster.wait_for_exit()) == {0}
    path = find_state_path(archive, 10, 1)
    expected = path.read_bytes()
    flip_bit(path)
    cluster.start_members()
    assert set(cluster.wait_for_exit()) == {0}
    assert path.read_bytes() == expected
