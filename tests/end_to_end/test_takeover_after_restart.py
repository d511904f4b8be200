"""Workers take over a stage that they have not seen since their restart."""

from known_bugs import expect_failure
from launched_run import ENDLESS_RUN, check_success, wait_until
from test_site_loss import check_commits, wait_for_commits
from worker_cluster import FixedAddressGroup

SHORT_DELAYS = {"runtime.rebalance_delay_ms": 1000, "runtime.replay_delay_ms": 1000}


def restart_east_alone(run, east, west, empty_names="", keeps_timing=True, delays=SHORT_DELAYS):
    """`east` has the names of the workers of stage 0, and `west` those of stage 1."""
    group = FixedAddressGroup(run, {**ENDLESS_RUN, "training.steps": 100000000}, names=east + west)
    group.start_workers(dict.fromkeys(east, 0), "--set=runtime.rebalance_delay_ms=0",
                        site="east", join=group.names)
    group.start_workers(dict.fromkeys(west, 1), "--set=runtime.rebalance_delay_ms=0",
                        site="west", join=group.names)
    for name in group.names:
        wait_until(lambda: run.read_events(name, "update"), f"{name} has applied an update")
    for name in east:
        wait_for_commits(group, name, 10)
        wait_until((group.get_directory(name) / "commit_timing").exists, f"{name} has its timing")
    group.kill(*group.names)
    for name in "" if keeps_timing else east:
        (group.get_directory(name) / "commit_timing").unlink()
    group.edit_config(delays)
    group.start_workers(dict.fromkeys(empty_names + east, 0), site="east")
    return group


def test_a_restarted_minority_takes_over_far_from_the_end(run):
    group = restart_east_alone(run, "ab", "cde")
    wait_for_commits(group, "a", 10)
    check_commits(group, "a")


def test_a_restarted_minority_takes_over_with_an_empty_worker_as_its_coordinator(run):
    """An empty worker counts the absent ones only after up to 10 s."""
    group = restart_east_alone(run, "a", "bcd", empty_names="z",
                               delays={"runtime.rebalance_delay_ms": 12000})
    wait_for_commits(group, "a", 10)
    check_commits(group, "a")


def test_a_restarted_minority_takes_over_although_the_run_may_have_ended(run):
    """Without its timing, a worker knows as little about the end as after a long outage."""
    group = restart_east_alone(run, "ab", "cde", keeps_timing=False)
    step = max(len(group.read_commits(name)) for name in "abcde") + 10
    wait_until(lambda: len(group.read_commits("a")) >= step
               or "cannot tell the end of the run from an outage" in group.read_log("a"),
               "a takes over, or says why not")
    with expect_failure("A503"):
        assert len(group.read_commits("a")) >= step


def test_the_restarted_survivor_of_two_takes_over_once_the_other_is_forgotten(run):
    group = restart_east_alone(run, "a", "b")
    group.wait_for_status("a", lambda status: any(
        worker["name"] == "b" and worker["state"] == "unreachable" for worker in status["workers"]),
        "b is unreachable")
    check_success(group.query("forget", "a", "b"))
    wait_for_commits(group, "a", 10)
    check_commits(group, "a")
