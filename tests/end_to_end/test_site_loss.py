"""The other sites continue without a site that is lost, and give its stages back."""

import shutil

import pytest
from launched_run import (ENDLESS_RUN, FIXED_STAGES, check_success, create_fault, create_workers,
                          remove_times, run_farpipe, wait_until)
from worker_cluster import FixedAddressGroup

SITES = {"east": {"a": 0, "b": 0}, "central": {"c": 1, "d": 1}, "west": {"e": 2, "f": 2}}
SETTINGS = {**ENDLESS_RUN, "model.layers_per_stage": [1, 1, 1]}
# A takeover that needed this delay would not happen within a test.
NO_REPLAY = {"runtime.replay_delay_ms": 3600000}


def start_sites(run, settings, arguments_by_site=None):
    group = FixedAddressGroup(run, {**SETTINGS, **settings}, names="abcdef")
    for site, stages in SITES.items():
        group.start_workers(stages, *(arguments_by_site or {}).get(site, []), site=site,
                            join=group.names)
    group.wait_for_step("a", 3)
    return group


def list_hosts(status, stage):
    return {worker["name"] for worker in status["workers"]
            if worker["state"] != "unreachable" and stage in worker["hosted_stages"]}


def is_ready_for_any_loss(status):
    return len(status["site_losses"]) == 3 and all(
        loss["is_survivable"] and loss["resume_step"] >= status["last_computed"]["step"] - 2
        for loss in status["site_losses"]) and all(stage["standbys"] for stage in status["stages"])


def wait_for_commits(group, name, count):
    group.wait_for_step(name, len(group.read_commits(name)) + count)


def check_commits(group, name):
    group.kill(*list(group.processes))
    commits = remove_times(group.read_commits(name))
    assert commits == group.run.compute_reference_commits(len(commits))


@pytest.mark.parametrize("site, keeps_disks, commit_every", [
    ("east", True, 1), ("central", False, 1), ("west", True, 5), ("central", False, 5)])
def test_standbys_take_over_and_give_back(run, site, keeps_disks, commit_every):
    group = start_sites(run, {**NO_REPLAY, "checkpoint.commit_every": commit_every})
    survivor = "a" if site == "west" else "f"
    status = group.wait_for_status(survivor, is_ready_for_any_loss, "every stage has a standby")
    for stage, names in zip(status["stages"], SITES.values()):
        assert not set(stage["standbys"]) & set(names)

    def prints_site_loss():
        text = check_success(group.query("status", survivor)).stdout
        assert (f"Without {site}:" in text) != ("Without a site:" in text), text
        return f"Without {site}:" in text

    wait_until(prints_site_loss, "every leader's report is current")

    [stage] = set(SITES[site].values())
    group.kill(*SITES[site])
    wait_for_commits(group, survivor, 15)
    assert len(list_hosts(group.read_status(survivor), stage)) >= 2

    if not keeps_disks:
        for name in SITES[site]:
            shutil.rmtree(group.get_directory(name))
    group.start_workers(SITES[site], site=site)
    group.wait_for_status(
        survivor, lambda status: list_hosts(status, stage) == set(SITES[site])
        and is_ready_for_any_loss(status), f"site {site} has its stage again")
    wait_for_commits(group, survivor, 10)
    check_commits(group, survivor)


def test_the_last_site_continues_alone(run):
    group = start_sites(run, {"runtime.replay_delay_ms": 500})
    for site in ["east", "central"]:
        group.kill(*SITES[site])
        wait_for_commits(group, "f", 10)
    check_commits(group, "f")


def test_survivors_of_one_site_replay_a_stage_whose_disks_are_lost(run):
    group = FixedAddressGroup(run, {**ENDLESS_RUN, "runtime.replay_delay_ms": 500}, names="abc")
    group.start_workers({"a": 0, "b": 0, "c": 1}, "--set", "runtime.rebalance_delay_ms=100")
    group.wait_for_step("a", 10)
    group.kill("c")
    wait_for_commits(group, "a", 10)
    assert list_hosts(group.read_status("a"), 1) == {"a", "b"}
    check_commits(group, "a")


def test_status_names_the_missing_token_files(run):
    no_data = ["--set", f'data.train=["{run.directory}/absent.bin"]']
    group = start_sites(run, NO_REPLAY, {"central": no_data, "west": no_data})
    status = group.wait_for_status("a", lambda status: len(status["site_losses"]) == 3,
                                   "all stages have reported")
    obstacles = {loss["site"]: loss["obstacle"] for loss in status["site_losses"]}
    assert obstacles == {
        "central": "", "west": "",
        "east": "no worker in another site has the token files, which stage 0 needs"}
    assert not status["stages"][0]["standbys"]


def test_a_rebalance_delay_of_zero_turns_standbys_off(run):
    group = start_sites(run, FIXED_STAGES)
    group.wait_for_step("a", 20)
    status = group.wait_for_status("a", lambda status: len(status["site_losses"]) == 3,
                                   "all stages have reported")
    assert not any(stage["standbys"] for stage in status["stages"])
    assert all("runtime.rebalance_delay_ms is 0" in loss["obstacle"]
               for loss in status["site_losses"])


def test_both_sides_of_a_partition_continue_and_agree(run):
    settings = {**ENDLESS_RUN, "model.layers_per_stage": [1, 1], "runtime.replay_delay_ms": 500}
    run.configure(create_workers([2, 2]), settings,
                  [create_fault("partition", "east", after_step=20, until_step=60)])
    launcher = run.start_launch()
    wait_until(lambda: any(record["event"] == "end" for record in run.read_faults()),
               "the partition has ended", [launcher])
    run.wait_for_status(
        lambda status: [list_hosts(status, stage) for stage in (0, 1)]
        == [{"s0a", "s0b"}, {"s1a", "s1b"}], "each site has only its own stage")
    run.wait_for_step(len(run.read_commits()) + 10, launcher)
    check_success(run_farpipe("stop", run.output_directory))
    launcher.wait()
    run.check_commits()
