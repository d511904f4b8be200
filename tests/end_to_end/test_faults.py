"""Faults may cost time, but never a bit.

A fault with `until_step` ends only when that step commits, so it also proves that the run advances
while the fault lasts. FARPIPE_TEST_ALL_SETTINGS=1 runs every scenario with each of SETTINGS.
"""

import itertools
import os

import pytest

from launched_run import RVQ_SETTINGS, create_fault, create_worker, create_workers

# Each stage has its own site, as in configs/fenmark.toml.
SITE_PER_STAGE = create_workers([3, 3, 3])
# Every site holds every stage.
SPREAD = create_workers([3, 3, 3], spread=True)
SINGLE_REPLICAS = create_workers([1, 1, 1])
FIRST_REPLICAS = ["s0a", "s1a", "s2a"]
OTHER_REPLICAS = ["s0b", "s0c", "s1b", "s1c", "s2b", "s2c"]


def create_disk_scenario(*faults):
    """The damaged workers must catch up, because they end as the only replicas."""
    return SITE_PER_STAGE, [*faults, create_fault("pause", *OTHER_REPLICAS, after_step=20)]


SCENARIOS = {
    "kill_each_replica_in_turn": (SITE_PER_STAGE, [
        create_fault("kill", worker["name"], after_step=2 * index + 1, after_seconds=0.004 * index)
        for index, worker in enumerate(SITE_PER_STAGE)]),
    "kill_several_at_once": (SITE_PER_STAGE, [
        create_fault("kill", *OTHER_REPLICAS, after_step=3, after_seconds=0.01, until_step=12),
        create_fault("kill", *FIRST_REPLICAS, after_step=18, until_step=24)]),
    "kill_only_replica": (SINGLE_REPLICAS, [
        create_fault("kill", name, after_step=4 * index + 3, after_seconds=0.007 * index)
        for index, name in enumerate(FIRST_REPLICAS)]),
    "kill_all_again_during_recovery": (SPREAD, [
        create_fault("kill", "*", after_step=5, after_seconds=0.01),
        create_fault("restart", "*", after_step=5, after_seconds=0.2),
        create_fault("restart", "east", after_step=5, after_seconds=0.3),
        create_fault("kill", "*", after_step=14)]),
    "kill_site": (SITE_PER_STAGE, [
        create_fault("kill", "central", after_step=6, duration_seconds=0.5)]),
    "pause_and_wake_late": (SITE_PER_STAGE, [
        create_fault("pause", *FIRST_REPLICAS, after_step=3, after_seconds=0.01, until_step=12),
        create_fault("pause", *OTHER_REPLICAS, after_step=18, until_step=24)]),
    "pause_whole_stage": (SITE_PER_STAGE, [
        create_fault("pause", "central", after_step=5, duration_seconds=2.5)]),
    "stragglers": (SITE_PER_STAGE, [
        create_fault("set_speed", "s1a", speed=0.3, after_step=3, until_step=15),
        create_fault("set_speed", "s0a", "s2b", speed=0.02, after_step=6, after_seconds=0.01)]),
    "wiped_disk": create_disk_scenario(create_fault("wipe_disk", *FIRST_REPLICAS, after_step=6)),
    "stale_disk": create_disk_scenario(
        create_fault("backup_disk", *FIRST_REPLICAS, after_step=3),
        create_fault("restore_disk", *FIRST_REPLICAS, after_step=11)),
    "corrupt_disk": create_disk_scenario(
        create_fault("corrupt_disk", *FIRST_REPLICAS, after_step=6)),
    "truncated_files": create_disk_scenario(
        create_fault("truncate_disk", *FIRST_REPLICAS, after_step=6)),
    "full_disk": create_disk_scenario(
        create_fault("fill_disk", *FIRST_REPLICAS, after_step=4, until_step=12)),
    "all_disks_full": (SITE_PER_STAGE, [
        create_fault("fill_disk", "*", after_step=4, duration_seconds=1)]),
    "wiped_disk_of_only_replica": (SINGLE_REPLICAS, [
        create_fault("wipe_disk", "s1a", after_step=8)]),
    "two_way_partition_of_replicas": (SITE_PER_STAGE, [
        create_fault("partition", "s0a", "s1b", "s2c", after_step=4, until_step=14)]),
    "one_way_partition": (SITE_PER_STAGE, [
        create_fault("partition", "s1a", mode="one_way", after_step=3, until_step=10),
        create_fault("partition", "east", "west", peers=["s1b"], mode="one_way", after_step=14,
                     until_step=22)]),
    "firewall": (SITE_PER_STAGE, [
        create_fault("partition", "east", "west", mode="firewall", until_step=20),
        create_fault("restart", "east", after_step=8)]),
    # Only the chain s0a - s1b - s2c remains between the stages.
    "partial_partition": (SITE_PER_STAGE, [
        create_fault("partition", "east", "west", peers=["s1a", "s1c"], after_step=3,
                     until_step=14),
        create_fault("partition", "s1b", peers=["s0b", "s0c", "s2a", "s2b"], after_step=3,
                     until_step=14),
        create_fault("partition", "east", peers=["west"], after_step=3, until_step=14)]),
    "partition_inside_a_site": (SITE_PER_STAGE, [
        create_fault("partition", "s1a", peers=["central"], after_step=3, until_step=14)]),
    "partition_that_stalls_and_heals": (SITE_PER_STAGE, [
        create_fault("partition", "central", after_step=5),
        create_fault("heal", after_step=5, after_seconds=2.5)]),
    "two_of_three_sites_lost": (SPREAD, [
        create_fault("remove", "east", "central", after_step=5)]),
}


SETTINGS = {"rvq": RVQ_SETTINGS, "scalar": {}, "update_delay": {"training.update_delay": 1},
            "partial_delay": {"training.delayed_microbatches": 3}}
# Codebooks add the most state, so they are the default. All settings take three times as long.
SELECTED_SETTINGS = list(SETTINGS) if os.environ.get("FARPIPE_TEST_ALL_SETTINGS") else ["rvq"]
DELAYED_SCENARIOS = ["kill_each_replica_in_turn", "kill_all_again_during_recovery", "wiped_disk"]


@pytest.fixture(params=SELECTED_SETTINGS)
def settings(request):
    return SETTINGS[request.param]


@pytest.mark.parametrize("name, settings_name", sorted({
    *itertools.product(SCENARIOS, SELECTED_SETTINGS),
    *itertools.product(DELAYED_SCENARIOS, ["update_delay", "partial_delay"]),
}))
def test_scenario(run, name, settings_name):
    workers, faults = SCENARIOS[name]
    run.launch_and_check(workers, SETTINGS[settings_name], faults)


def test_both_sides_of_a_partition_advance_and_merge(run, settings):
    # The side that is paused first must catch up on its own, and at the end nothing else is left.
    run.launch_and_check(SPREAD, {**settings, "training.steps": 40}, [
        create_fault("pause", "east", after_step=4, until_step=10),
        create_fault("partition", "east", after_step=4, until_step=20),
        create_fault("pause", "central", "west", after_step=10, until_step=20),
        create_fault("pause", "east", after_step=30)])


def test_all_original_workers_are_replaced(run, settings):
    workers = create_workers([2, 2, 2])
    spares = [create_worker("new_" + worker["name"], worker["stage"], worker["site"])
              for worker in workers]
    names = [worker["name"] for worker in workers]
    run.launch_and_check(workers, {**settings, "training.steps": 40}, [
        create_fault("add", *("new_" + name for name in names), after_step=3),
        create_fault("remove", *names[0::2], after_step=15),
        create_fault("remove", *names[1::2], after_step=28)], spares)


def test_destroyed_site_is_rebuilt_on_empty_machines(run, settings):
    spares = [create_worker(name, 1, "central") for name in ["new_a", "new_b"]]
    lost = ["s1a", "s1b", "s1c"]
    run.launch_and_check(SITE_PER_STAGE, {**settings, "runtime.replay_delay_ms": 500}, [
        create_fault("remove", *lost, after_step=13),
        create_fault("wipe_disk", *lost, after_step=13),
        create_fault("add", "new_a", "new_b", after_step=13)], spares)


def test_many_workers_join_while_a_donor_hangs(run):
    spares = [create_worker(f"new{index}", 1, "central") for index in range(8)]
    run.launch_and_check(SITE_PER_STAGE, {"training.steps": 40}, [
        create_fault("add", *(spare["name"] for spare in spares), after_step=3),
        create_fault("pause", "s1a", after_step=3, after_seconds=0.05),
        create_fault("pause", "s1b", "s1c", after_step=30)], spares)
    # State 0 needs no donor; a joiner that was served loads a later one.
    assert any(event["step"] >= 3 for spare in spares
               for event in run.read_events(spare["name"], "load"))
