"""An export by address does not take a silent worker's checkpoints for missing."""

from worker_cluster import FixedAddressGroup


def test_export_names_the_unreachable_holder_of_a_stage(run):
    group = FixedAddressGroup(run, {"training.steps": 2, "runtime.rebalance_delay_ms": 0}, "ab")
    group.start_workers({"a": 0, "b": 1})
    assert set(group.wait_for_exit()) == {0}
    for path in group.get_directory("a").rglob("*-stage1-*"):
        path.unlink()
    group.start_paused({"a": 0})
    result = group.query("export", "a", "--output", run.directory / "model")
    assert result.returncode == 1
    assert "no reachable worker has stage 1, and there is no answer from worker b" in result.stderr
