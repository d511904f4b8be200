"""The advice to roll back must name the first step that the faulty machine committed alone."""

import re

import pytest
from launched_run import ENDLESS_RUN, FIXED_STAGES, TIMEOUT_SECONDS
from test_faulty_machine_limits import cluster  # noqa: F401


def read_advised_step(run, faulty_cluster, killed_name, remaining_name):
    """Two workers of one machine commit wrong steps from step 1, and `killed_name` then dies."""
    def wait_for_commits(count):
        assert faulty_cluster.wait_for_step("s0a", len(faulty_cluster.read_commits("s0a")) + count)

    faulty_cluster.configure(["s0a", "s1a", "s1b", "s1c", "s1d"],
                             {**ENDLESS_RUN, **FIXED_STAGES, "runtime.replay_delay_ms": 2000})
    faulty_cluster.switch_path.touch()
    for name in ["s1a", "s0a"]:
        faulty_cluster.start_worker(name, machine="faulty" if name == "s1a" else None,
                                    fault_name="update_rounding" if name == "s1a" else None)
    wait_for_commits(5)
    faulty_cluster.start_worker("s1b", machine="faulty", fault_name="update_rounding")
    assert faulty_cluster.wait_for_step("s1b", len(faulty_cluster.read_commits("s0a")) + 15)
    expected_digest = run.compute_reference_commits(1)[0]["digest"]
    assert faulty_cluster.read_commits("s0a")[0]["digest"] != expected_digest
    faulty_cluster.processes[killed_name].kill()
    wait_for_commits(10)
    for name in ["s1c", "s1d"]:
        faulty_cluster.start_worker(name)
    assert faulty_cluster.processes[remaining_name].wait(TIMEOUT_SECONDS) == 1
    wait_for_commits(10)
    descriptions = faulty_cluster.read_status("s0a")["unaudited_exclusions"].values()
    return min(int(re.search(r"from step (\d+) on", text)[1]) for text in descriptions)


@pytest.mark.parametrize("is_first_worker_killed", [False, True])
def test_advice_names_the_first_unaudited_step_of_the_machine(
        run, cluster, is_first_worker_killed):  # noqa: F811
    if not is_first_worker_killed:
        assert read_advised_step(run, cluster, "s1b", "s1a") == 1
        return
    advised_step = read_advised_step(run, cluster, "s1a", "s1b")
    assert advised_step == 1
