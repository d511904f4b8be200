"""The advice to roll back must name the first step that the faulty machine committed alone."""

import re
import shutil

import pytest
from fork_helpers import fork_directory
from launched_run import ENDLESS_RUN, FIXED_STAGES, TIMEOUT_SECONDS, wait_until
from released_layouts import SETTINGS, extract_layout
from test_faulty_machine_limits import cluster  # noqa: F401


def read_advised_step(run, faulty_cluster, killed_name, remaining_name):
    """Two workers of one machine commit wrong steps from step 1, and `killed_name` then dies."""
    def wait_for_commits(count):
        assert faulty_cluster.wait_for_step("s0a", len(faulty_cluster.read_commits("s0a")) + count)

    faulty_cluster.configure(["s0a", "s1a", "s1b", "s1c", "s1d"],
                             {**ENDLESS_RUN, **FIXED_STAGES, "runtime.replay_delay_ms": 2000},
                             ["s0a", "s1a"])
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


@pytest.mark.parametrize("restarts_witness", [False, True])
def test_advice_survives_a_replacement_before_the_next_worker_of_the_machine(
        run, cluster, restarts_witness):  # noqa: F811
    """No two workers of the faulty machine overlap, and the first one's directory is erased."""
    def wait_for_commits(count):
        assert cluster.wait_for_step("s0a", len(cluster.read_commits("s0a")) + count)

    def kill_worker(name):
        cluster.processes[name].kill()
        cluster.processes[name].wait()

    settings = {**ENDLESS_RUN, **FIXED_STAGES, "runtime.replay_delay_ms": 2000}
    cluster.configure(["s0a", "s1a"], settings)
    cluster.start_worker("s0a")
    cluster.start_worker("s1a")
    wait_for_commits(7)
    kill_worker("s1a")
    shutil.rmtree(run.get_worker_directory("s1a"))
    # The name has run on a healthy machine, and now runs three times on the faulty one.
    for _ in range(2):
        cluster.start_worker("s1a", machine="faulty", fault_name="update_rounding")
        # The healthy machine's uncommitted steps would contradict an earlier fault.
        wait_for_commits(4)
        cluster.switch_path.touch()
        wait_for_commits(8)
        kill_worker("s1a")
        shutil.rmtree(run.get_worker_directory("s1a"))
    if restarts_witness:
        kill_worker("s0a")
        cluster.start_worker("s0a")
    cluster.start_worker("s1a", machine="faulty", fault_name="update_rounding")
    wait_for_commits(3)
    cluster.configure(["s1c", "s1d"], settings)
    for name in ["s1c", "s1d"]:
        cluster.start_worker(name)
    assert cluster.processes["s1a"].wait(TIMEOUT_SECONDS) == 1
    wait_for_commits(3)
    advice = cluster.read_status("s0a")["unaudited_exclusions"]["s1a"]
    commits = cluster.read_commits("s0a")
    expected_commits = run.compute_reference_commits(len(commits))
    wrong_step = next(commit["step"] for commit, expected in zip(commits, expected_commits)
                      if commit["digest"] != expected["digest"])
    assert 7 < int(re.search(r"from step (\d+) on", advice)[1]) <= wrong_step
    assert 0 < int(re.search(r"`farpipe fork --fork-at (\d+) ", advice)[1]) < wrong_step


def test_advice_names_a_suspect_that_died_before_the_third_result(run, cluster):  # noqa: F811
    cluster.configure(["s0a", "s1a", "s1c", "s1d"], {**ENDLESS_RUN, **FIXED_STAGES},
                      ["s0a", "s1a"])
    cluster.switch_path.touch()
    cluster.start_worker("s1a", machine="faulty", fault_name="update_rounding")
    cluster.start_worker("s0a")
    assert cluster.wait_for_step("s0a", 5)
    assert cluster.read_commits("s0a")[0]["digest"] != run.compute_reference_commits(1)[0]["digest"]
    cluster.start_worker("s1c")
    wait_until(lambda: "third result" in cluster.read_status("s0a")["waiting_for"], "the dispute")
    assert not cluster.read_status("s0a")["unaudited_exclusions"]
    cluster.processes["s1a"].kill()
    cluster.start_worker("s1d")
    assert cluster.wait_for_step("s0a", len(cluster.read_commits("s0a")) + 30)
    status = cluster.read_status("s0a")
    assert list(status["unaudited_exclusions"]) == ["s1a"]
    assert "from step 1 on" in status["unaudited_exclusions"]["s1a"]
    alert, = [alert for alert in status["alerts"] if alert["kind"] == "unaudited_commits"]
    assert "excluded" not in alert["message"] and "0.4.0" not in alert["message"]


@pytest.mark.parametrize("is_alone_after_upgrade", [False, True])
def test_advice_says_that_an_earlier_release_has_no_record(
        run, cluster, is_alone_after_upgrade):  # noqa: F811
    """The directory of stage 1's only replica is erased at the upgrade from release 0.3.1."""
    def wait_for_commits(name, count):
        assert cluster.wait_for_step(name, len(cluster.read_commits("s0a")) + count)

    extract_layout("launch", run.directory)
    fork_directory(run.output_directory, 35, ENDLESS_RUN)
    shutil.rmtree(run.get_worker_directory("s1a"))
    cluster.configure(["s0a", "s1a", "s1c", "s1d"], {
        **SETTINGS, **ENDLESS_RUN, **FIXED_STAGES, "training.seed": 2,
        "runtime.replay_delay_ms": 2000})
    cluster.start_worker("s0a")
    if is_alone_after_upgrade:
        cluster.start_worker("s1a", fault_name="update_rounding")
        wait_for_commits("s1a", 5)
        cluster.switch_path.touch()
        wait_for_commits("s1a", 5)
    for name in ["s1c", "s1d"]:
        cluster.start_worker(name)
    if not is_alone_after_upgrade:
        for name in ["s1c", "s1d"]:
            wait_for_commits(name, 20)
        cluster.switch_path.touch()
        cluster.start_worker("s1a", fault_name="update_rounding")
    assert cluster.processes["s1a"].wait(TIMEOUT_SECONDS) == 1
    wait_for_commits("s1d", 3)
    # This worker has never opened a directory of the earlier release.
    advice = cluster.read_status("s1d")["unaudited_exclusions"]["s1a"]
    assert "a release before 0.4.0 committed have no record" in advice
    assert ("from step" in advice) == is_alone_after_upgrade
