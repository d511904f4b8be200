"""`pin` warns unless disks of two sites have the pin, and names the workers that fail (M553)."""

from fork_helpers import ALL_SNAPSHOTS
from launched_run import ENDLESS_RUN, FIXED_STAGES, check_success, run_farpipe
from test_fork_quorum import wait_for_snapshot, wait_for_training
from worker_cluster import FixedAddressGroup

SITE_WARNING = "no worker of another site has the pin yet"


def start_two_sites(run):
    """Returns the group, and a snapshot of a."""
    group = FixedAddressGroup(run, {**ENDLESS_RUN, **ALL_SNAPSHOTS, **FIXED_STAGES,
                                    "model.layers_per_stage": [1]}, names="abc")
    group.start_workers({"a": 0, "b": 0})
    group.start("c", 0, site="west")
    wait_for_training(group, "abc")
    step = max(len(group.read_commits(name)) for name in "abc") + 10
    for name in "abc":
        group.wait_for_step(name, step)
    return group, wait_for_snapshot(group, "a")


def test_pin_warns_if_the_only_disk_of_the_other_site_fails(run, faults):
    group, step = start_two_sites(run)
    faults.set_rules("create workers/c/pins errno 28")
    warnings = check_success(group.query("pin", "a", "--step", step)).stderr
    assert SITE_WARNING in warnings and "worker c: " in warnings, warnings


def test_pin_warns_if_the_named_directories_are_in_one_site(run):
    group, step = start_two_sites(run)
    group.stop_workers("a")
    for names, expects_warning in [("ab", True), ("ac", False), ("abc", False)]:
        result = check_success(run_farpipe("pin", *map(group.get_directory, names), "--step", step))
        assert (SITE_WARNING in result.stderr) == expects_warning, result


def test_listing_names_a_worker_that_fails(run):
    group, _ = start_two_sites(run)
    # The running worker does not read this directory, but its inventory does.
    run_directory = group.get_directory("c") / "runs" / f"1-{'0' * 32}"
    run_directory.mkdir()
    (run_directory / "record.json").write_text("damaged")
    assert "the listing omits worker c" in check_success(group.query("pin", "a")).stderr
