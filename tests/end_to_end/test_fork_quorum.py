"""Which workers may be forked while others are absent."""

import shutil

import pytest
from fork_helpers import ALL_SNAPSHOTS, format_overrides, read_runs, run_fork
from launched_run import ENDLESS_RUN, wait_until
from worker_cluster import FixedAddressGroup

NEW_RATE = {"optimizer.learning_rate": 0.001}
SNAPSHOT_EVERY = 5
LONGER_RUN = {"training.steps": 2000000}


def start_group(run):
    """Each of the three workers has the only stage, and can continue alone."""
    group = FixedAddressGroup(run, {**ENDLESS_RUN, **ALL_SNAPSHOTS, "model.layers_per_stage": [1],
                                    "checkpoint.snapshot_every": SNAPSHOT_EVERY}, names="abc")
    group.start_workers(dict.fromkeys("abc", 0))
    wait_for_training(group, "abc")
    for name in "abc":
        group.wait_for_step(name, max(len(group.read_commits(other)) for other in "abc") + 10)
    return group


def wait_for_training(group, names):
    def reaches_only_names(status):
        return status["phase"] == "training" and set(names) == {
            worker["name"] for worker in status["workers"] if worker["state"] != "unreachable"}

    for name in names:
        group.wait_for_status(name, reaches_only_names, f"{name} trains with {names}")


def wait_for_snapshot(group, name):
    """Returns a committed snapshot of which the worker has a checkpoint."""
    def find_snapshot():
        step = len(group.read_commits(name)) // SNAPSHOT_EVERY * SNAPSHOT_EVERY
        return step if name in group.list_holders(step, 0) else 0

    return wait_until(find_snapshot, f"{name} has a snapshot")


def assert_refusal(group, name, expected_text, *arguments):
    result = group.query("fork", name, *format_overrides(LONGER_RUN), *arguments)
    assert result.returncode == 1 and expected_text in result.stderr, result
    assert len(read_runs(group.get_directory(name))) == 1


def test_restarted_workers_do_not_fork_without_options(run):
    """F400."""
    group = start_group(run)
    step = wait_for_snapshot(group, "a")
    group.stop_workers("a")
    group.start("a", 0)
    group.wait_for_step("a", len(group.read_commits("a")) + 10)
    wait_for_training(group, "a")
    for options in [[], ["--fork-at", step]]:
        assert_refusal(group, "a", "only 1 of the 3 known ones, and b, c may be", *options)
    assert_refusal(group, "a", "b, c may have later commits", "--force")

    group.start("b", 0)
    wait_for_training(group, "ab")
    assert_refusal(group, "a", "c may have later commits")
    assert group.fork("a", LONGER_RUN, "--fork-at", step) == step


def test_worker_at_the_address_of_an_absent_one_still_counts_it(run):
    """F506. The second start reads the roster that was stored at b's address."""
    group = start_group(run)
    group.stop_workers("a")
    group.addresses["a"], group.addresses["b"] = group.addresses["b"], group.addresses["a"]
    for _ in range(2):
        group.start("a", 0)
        group.wait_for_step("a", len(group.read_commits("a")) + 10)
        wait_for_training(group, "a")
        assert_refusal(group, "a", "only 1 of the 3 known ones, and b, c may be")
        group.stop_workers("a")


@pytest.mark.parametrize("is_missing", [False, True])
def test_worker_with_damaged_metadata_still_counts_the_absent_ones(run, is_missing):
    """F507."""
    group = start_group(run)
    group.stop_workers("a")
    path = group.get_directory("a") / "metadata"
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
    if is_missing:
        path.unlink()
    group.start("a", 0)
    group.wait_for_step("a", len(group.read_commits("a")) + 10)
    wait_for_training(group, "a")
    assert_refusal(group, "a", "only 1 of the 3 known ones, and b, c may be")


def test_worker_without_both_copies_of_its_roster_does_not_fork_alone(run):
    group = start_group(run)
    group.stop_workers("a")
    for file_name in ["metadata", "audit_findings"]:
        (group.get_directory("a") / file_name).unlink()
    group.start("a", 0)
    group.wait_for_step("a", len(group.read_commits("a")) + 10)
    wait_for_training(group, "a")
    assert_refusal(group, "a", "add --force and --fork-at")

    # Neither a restart nor an empty worker restores the roster, but a former peer does.
    group.stop_workers("a")
    group.start_workers(dict.fromkeys("ad", 0), join="a")
    wait_for_training(group, "ad")
    group.wait_for_step("d", len(group.read_commits("a")) + 10)
    assert_refusal(group, "d", "add --force and --fork-at")
    group.start_workers(dict.fromkeys("bc", 0), join="a")
    wait_for_training(group, "abcd")
    group.fork("a", LONGER_RUN)


def test_replacements_do_not_complete_a_majority(run):
    """F508. b and c, if they were only cut off, would be 2 of the 3 workers that they know."""
    group = start_group(run)
    group.kill("b", "c")
    wait_for_training(group, "a")
    group.start_workers(dict.fromkeys("de", 0), join="a")
    wait_for_training(group, "ade")
    assert_refusal(group, "a", "only 1 of the 3 known ones (without the new workers)")

    for name in "de":
        wait_until(lambda: (group.get_directory(name) / "audit_findings").exists(),
                   f"{name} has stored its roster")
    group.kill("d", "e")
    group.start_workers(dict.fromkeys("de", 0), join="a")
    wait_for_training(group, "ade")
    assert_refusal(group, "a", "only 1 of the 3 known ones (without the new workers)")


def test_majority_forks_twice_without_a_dead_worker_and_without_options(run):
    group = start_group(run)
    group.kill("c")
    for run_count, settings in enumerate([NEW_RATE, LONGER_RUN], start=2):
        wait_for_training(group, "ab")
        step = group.fork("a", settings)
        for name in "ab":
            group.wait_for_step(name, step + 3, run_count)


def test_workers_that_have_not_joined_their_run_count_their_stored_roster(run):
    """F401."""
    group = start_group(run)
    step = wait_for_snapshot(group, "a")
    group.stop_workers("a")
    group.edit_config(LONGER_RUN)
    for name, absent_names in [("a", "b, c"), ("b", "c"), ("c", "")]:
        group.start(name, 0)
        group.wait_for_status(name, lambda status: " fork " in status["waiting_for"],
                              f"{name} waits for a fork")
        if absent_names:
            assert_refusal(group, "a", f"and {absent_names} may have a later fork",
                           "--fork-at", step)
    # Worker a lists no workers, so the command finds the others through its roster.
    assert group.fork("a", LONGER_RUN, "--fork-at", step) == step
    for name in "abc":
        group.wait_for_step(name, step + 3, run_count=2)


def test_worker_that_refuses_is_not_taken_for_an_absent_one(run):
    group = start_group(run)
    # The running worker does not read this directory, but its inventory does.
    (group.get_directory("c") / "runs" / f"1-{'0' * 32}").mkdir()
    (group.get_directory("c") / "runs" / f"1-{'0' * 32}" / "record.json").write_text("damaged")
    assert_refusal(group, "a", "worker c has refused the fork")


@pytest.mark.parametrize("relative_path", ["state", "workers/a"])
def test_parent_of_a_state_directory_is_no_output_directory(run, relative_path):
    """F403."""
    group = start_group(run)
    step = group.fork("a", NEW_RATE)
    group.wait_for_step("a", step + 3, run_count=2)
    group.stop_workers("a")
    parent = run.directory / "machine"
    shutil.copytree(group.get_directory("a"), parent / relative_path)
    shutil.copy(run.directory / "secret", parent)
    expected_text = "is the state directory of a worker" if relative_path == "state" else "answers"
    for file_name in ["address", "metadata"]:  # A copy may lack either.
        result = run_fork(parent, settings=LONGER_RUN)
        assert result.returncode == 1 and expected_text in result.stderr, result
        (parent / relative_path / file_name).unlink()
    assert run_fork(parent, settings=LONGER_RUN).returncode == 1
    assert len(read_runs(parent / relative_path)) == 2


def test_new_worker_with_its_own_commits_does_not_replace_a_lost_roster(run):
    """F528."""
    group = start_group(run)
    group.stop_workers("a")
    for file_name in ["metadata", "audit_findings"]:
        (group.get_directory("a") / file_name).unlink()
    group.start("d", 0, join="d")
    group.wait_for_step("d", 5)
    group.start("a", 0, join="d")
    wait_for_training(group, "ad")
    group.wait_for_step("d", len(group.read_commits("a")) + 10)
    assert_refusal(group, "a", "add --force and --fork-at")

    # Each has now stored the other one, and d has a's stale commits.
    group.stop_workers("a")
    shutil.rmtree(group.get_directory("a"))
    group.start_workers(dict.fromkeys("da", 0), join="d")
    wait_for_training(group, "ad")
    assert_refusal(group, "a", "add --force and --fork-at")


def test_worker_that_loses_its_roster_in_a_running_cluster_prevents_no_fork(run):
    group = start_group(run)
    group.kill("a")
    for file_name in ["metadata", "audit_findings"]:
        (group.get_directory("a") / file_name).unlink()
    group.start_workers(dict.fromkeys("ad", 0), join="b")
    wait_for_training(group, "abcd")
    group.fork("d", LONGER_RUN)


def test_halves_that_have_drained_together_do_not_both_fork(run):
    """F530."""
    group = FixedAddressGroup(run, {**ENDLESS_RUN, **ALL_SNAPSHOTS, "model.layers_per_stage": [1],
                                    "checkpoint.snapshot_every": SNAPSHOT_EVERY}, names="ab")
    group.start_workers(dict.fromkeys("ab", 0))
    wait_for_training(group, "ab")
    for name in "ab":
        group.wait_for_step(name, max(len(group.read_commits(other)) for other in "ab") + 10)
    for name in "ab":
        group.processes[name].terminate()
    group.wait_for_exit()
    results = []
    for name, replacement in ["ac", "bd"]:
        group.start_workers(dict.fromkeys([name, replacement], 0), join=name)
        wait_for_training(group, [name, replacement])
        group.wait_for_step(replacement, len(group.read_commits(name)) + 10)
        results.append(group.query("fork", name, "--dry-run", *format_overrides(LONGER_RUN),
                                   "--fork-at", wait_for_snapshot(group, name)))
        group.kill(name, replacement)
    assert any("only 1 of the 2 known ones" in result.stderr for result in results), results


def test_workers_of_another_cluster_do_not_complete_a_majority(run):
    """F550. d and e have stored rosters, which lack b and c."""
    group = start_group(run)
    step = wait_for_snapshot(group, "a")
    group.stop_workers("a")
    group.start_workers(dict.fromkeys("de", 0), join="de")
    wait_for_training(group, "de")
    for name in "de":
        group.wait_for_step(name, max(len(group.read_commits(other)) for other in "de") + 10)
    group.stop_workers("d")
    group.start_workers(dict.fromkeys("ade", 0), join="ade")
    wait_for_training(group, "ade")
    assert_refusal(group, "a", "only 1 of the 3 known ones (without the new workers)",
                   "--fork-at", step)
