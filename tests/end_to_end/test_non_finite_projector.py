"""One machine computes NaN in the update of a stage that owns a boundary's projector."""

import pytest
from launched_run import ENDLESS_RUN
from test_faulty_machine_limits import cluster  # noqa: F401


@pytest.mark.parametrize("faulty_name", ["s1a", "s0a"])
def test_non_finite_update_of_any_stage_excludes_its_worker(
        run, cluster, faulty_name):  # noqa: F811
    """Stage 1 is the last, so it has no projector."""
    names = ["s0a", "s0b", "s1a", "s1b"]
    cluster.configure(names, {**ENDLESS_RUN, "runtime.replay_delay_ms": 300})
    for name in names:
        cluster.start_worker(name, fault_name="update_nan" if name == faulty_name else None)
    assert all(cluster.wait_for_step(name, 20) for name in names)
    cluster.switch_path.touch()
    has_advanced = cluster.wait_for_step("s0b", len(cluster.read_commits("s0b")) + 30)
    assert has_advanced, cluster.read_log("s0b")[-600:]
