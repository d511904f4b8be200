"""Requests and settings that must take effect or be refused, and the advice to roll back."""

import re
import shutil

import pytest
from fork_helpers import ALL_SNAPSHOTS, WorkerGroup, format_overrides, read_runs
from launched_run import (ENDLESS_RUN, FIXED_STAGES, TIMEOUT_SECONDS, generate_tokens, wait_until,
                          write_shard)
from test_faulty_machine_limits import cluster  # noqa: F401
from worker_cluster import FixedAddressGroup, select_train_data

STAGES = {"a": 0, "b": 1}


def create_stopped_group(run):
    group = FixedAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})
    group.start_workers(STAGES)
    group.wait_for_step("a", 15)
    group.stop_workers("a")
    return group


def create_change(run, index, changes_data):
    if not changes_data:
        return {"optimizer.learning_rate": index / 100}
    write_shard(run.directory / f"train{index}.bin", generate_tokens(20000, seed=index))
    return select_train_data(run, f"train{index}.bin")


def assert_rollback_is_not_ignored(group, settings):
    """A rollback to step 10 with the settings of an earlier one starts there again, or fails."""
    group.start_paused(STAGES)
    run_count = len(read_runs(group.get_directory("a")))
    result = group.query("fork", "a", "--fork-at", 10, *format_overrides(settings))
    runs = read_runs(group.get_directory("a"))
    assert (result.returncode, len(runs)) in [(0, run_count + 1), (1, run_count)], result.stdout
    assert result.returncode == 1 or runs[-1]["fork_step"] == 10


@pytest.mark.parametrize("changes_data", [False, True])
def test_rollback_to_the_step_of_an_earlier_fork_is_not_ignored(run, changes_data):
    group = create_stopped_group(run)
    forks = [(10, create_change(run, 1, changes_data)), (20, {"optimizer.learning_rate": 0.03})]
    for run_count, (step, settings) in enumerate(forks, start=2):
        group.fork_paused(STAGES, settings, "--fork-at", step)
        group.start_workers(STAGES)
        group.wait_for_step("a", 25, run_count)
        group.stop_workers("a")
    assert_rollback_is_not_ignored(group, {})


@pytest.mark.parametrize("changes_data", [False, True])
def test_options_of_a_replaced_live_fork_are_not_ignored(run, changes_data):
    changes = [create_change(run, index, changes_data) for index in [3, 4]]
    group = create_stopped_group(run)
    group.start_workers(STAGES)
    group.wait_for_step("a", len(group.read_commits("a")) + 5)
    for run_count, settings in enumerate(changes, start=2):
        group.fork("a", settings, "--fork-at", 10)
        group.wait_for_step("a", 20, run_count)
    group.stop_workers("a")
    assert_rollback_is_not_ignored(group, changes[0])


@pytest.mark.parametrize("replacement_name", ["s1c", "s1a"])
def test_advice_survives_the_replacement_of_the_first_leader(
        run, cluster, replacement_name):  # noqa: F811
    def wait_for_commits(count):
        assert cluster.wait_for_step("s0a", len(cluster.read_commits("s0a")) + count)

    cluster.configure(["s0a", "s1a", "s1b", "s1c", "s1d"],
                      {**ENDLESS_RUN, **FIXED_STAGES, "runtime.replay_delay_ms": 2000},
                      ["s0a", "s1a"])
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
    assert group.processes["b"].poll() == 1
