"""Requests and settings that must take effect or be refused, and the advice to roll back."""

import re
import shutil

import pytest
from fork_helpers import WorkerGroup, read_runs
from known_bugs import expect_failure
from launched_run import ENDLESS_RUN, FIXED_STAGES, TIMEOUT_SECONDS, check_success, wait_until
from test_faulty_machine_limits import cluster  # noqa: F401
from test_fork_options import create_data_options, create_stopped_group, read_log


def start_workers(group, *options):
    group.start("a", 0, *options)
    group.start("b", 1, *options)


def stop_workers(group):
    check_success(group.query("stop", "a"))
    assert group.wait_for_exit() == [3, 3]


def is_fork_ignored(run, group, options):
    """Starts the workers with `options`. Returns whether they resume without a fork or an error."""
    run_count = len(read_runs(group.get_directory("a")))
    (run.directory / "a.log").write_text("")
    group.start("b", 1, *options, is_refused=True)
    wait_until(lambda: (group.get_directory("b") / "address").exists()
               or group.processes["b"].poll() is not None, "b listens or exits")
    group.start("a", 0, *options, is_refused=True)
    wait_until(lambda: "Joined run" in read_log(run, "a")
               or group.processes["a"].poll() is not None, "a joins or exits")
    return (group.processes["a"].poll() is None
            and len(read_runs(group.get_directory("a"))) == run_count)


@pytest.mark.parametrize("changes_data", [False, True])
def test_rollback_to_the_step_of_an_earlier_fork_is_not_ignored(run, changes_data):
    group = create_stopped_group(run)
    start_workers(group, *(create_data_options(run, 3) if changes_data
                           else ["--fork-at", 10, "--set=optimizer.learning_rate=0.01"]))
    group.wait_for_step("a", 25, run_count=2)
    stop_workers(group)
    start_workers(group, "--fork-at", 20, "--set=optimizer.learning_rate=0.03")
    group.wait_for_step("a", 25, run_count=3)
    stop_workers(group)
    is_ignored = is_fork_ignored(run, group, ["--fork-at", 10])
    assert not is_ignored


@pytest.mark.parametrize("changes_data", [False, True])
def test_options_of_a_replaced_live_fork_are_not_ignored(run, changes_data):
    options = [create_data_options(run, index) if changes_data
               else ["--fork-at", 10, f"--set=optimizer.learning_rate=0.0{index}"]
               for index in [3, 4]]
    group = create_stopped_group(run)
    start_workers(group)
    group.wait_for_step("a", len(group.read_commits("a")) + 5)
    for run_count, fork_options in enumerate(options, start=2):
        group.fork("a", {}, *fork_options)
        group.wait_for_step("a", 20, run_count)
    stop_workers(group)
    is_ignored = is_fork_ignored(run, group, options[0])
    assert not is_ignored


@pytest.mark.parametrize("replacement_name", ["s1c", "s1a"])
def test_advice_survives_the_replacement_of_the_first_leader(
        run, cluster, replacement_name):  # noqa: F811
    def wait_for_commits(count):
        assert cluster.wait_for_step("s0a", len(cluster.read_commits("s0a")) + count)

    cluster.configure(["s0a", "s1a", "s1b", "s1c", "s1d"],
                      {**ENDLESS_RUN, **FIXED_STAGES, "runtime.replay_delay_ms": 2000})
    cluster.switch_path.touch()
    cluster.start_worker("s1a", machine="faulty", fault_name="update_rounding")
    cluster.start_worker("s0a")
    wait_for_commits(5)
    cluster.start_worker("s1b", machine="faulty", fault_name="update_rounding")
    assert cluster.wait_for_step("s1b", len(cluster.read_commits("s0a")) + 15)
    assert cluster.read_commits("s0a")[0]["digest"] != run.compute_reference_commits(1)[0]["digest"]
    cluster.processes["s1a"].kill()
    wait_for_commits(10)
    shutil.rmtree(run.get_worker_directory("s1a"))
    for name in [replacement_name, "s1d"]:
        cluster.start_worker(name)
    assert cluster.processes["s1b"].wait(TIMEOUT_SECONDS) == 1
    wait_for_commits(10)
    description = cluster.read_status("s0a")["unaudited_exclusions"]["s1b"]
    advised_step = int(re.search(r"from step (\d+) on", description)[1])
    assert advised_step == 1


def test_empty_worker_is_refused_more_snapshots_than_its_peers_retain(run):
    group = WorkerGroup(run, {**ENDLESS_RUN, "model.layers_per_stage": [1]})
    group.start("a", 0)
    group.wait_for_step("a", 5)
    group.start("b", 0, "--set=checkpoint.keep_snapshots=100000",
                "--set=checkpoint.snapshot_every=1", is_refused=True)
    wait_until(lambda: group.read_commits("b") or group.processes["b"].poll() is not None,
               "b logs a commit or exits")
    with expect_failure("A114", is_deterministic=False):
        assert group.processes["b"].poll() == 1
