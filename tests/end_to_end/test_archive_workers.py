"""checkpoint.archive as a directory, with workers that are started by hand."""

import shutil

import pytest
from archive_helpers import (ArchivedCluster, find_state_path, flip_bit, list_archived_steps,
                             list_keys)
from fork_helpers import ALL_SNAPSHOTS, evaluate, fork_directory, train, train_commits
from launched_run import ENDLESS_RUN, check_success, read_tree, wait_until
from run_layout import list_checkpoint_paths, list_run_directories, read_history

ONE_SITE = {"a": (0, "east"), "b": (1, "east")}
TWO_SITES = {"a": (0, "east"), "b": (1, "east"), "c": (0, "west"), "d": (1, "west")}
LOWER_RATE = {"optimizer.learning_rate": 0.001}


@pytest.fixture
def archive(run):
    (run.directory / "volume").mkdir()
    return run.directory / "volume" / "archive"


def unmount_volume(archive):
    archive.parent.rename(archive.parent.with_name("unmounted"))


def mount_volume(archive):
    archive.parent.with_name("unmounted").rename(archive.parent)


def archive_first_steps(run, archive, last_step):
    """Returns all commits of the run."""
    commits = train_commits(run)
    for _, step in list_archived_steps(list_keys(archive)):
        if step > last_step:
            shutil.rmtree(find_state_path(archive, step, 0).parent)
    return commits


def list_alerts(status):
    return {alert["kind"] for alert in status["alerts"]}


@pytest.mark.parametrize("members", [TWO_SITES, {"a": (None, "east"), "b": (None, "east")}])
def test_empty_workers_resume(run, archive, members, faults):
    cluster = ArchivedCluster(run, archive, members,
                              {**ALL_SNAPSHOTS, "runtime.disk_timeout_ms": 600000})
    expected = archive_first_steps(run, archive, 15)
    # Holds the final step, because a worker that starts after the others' exit waits for them.
    faults.set_rules("create checkpoints/step000000030 block 1")
    cluster.start_members("--resume-only")
    cluster.wait_for_status("a", lambda status: len(status["workers"]) == len(members),
                            "all workers have joined")
    faults.set_rules()
    assert set(cluster.wait_for_exit()) == {0}
    cluster.check_commits(expected)
    assert min(step for name in members for step in cluster.list_computed_steps(name)) == 16
    assert cluster.read_log("a").endswith(f"are in the archive {archive}.\n")
    assert b"loss/training" in b"".join(
        path.read_bytes() for path in archive.glob("metrics/run0/b/*"))
    assert "began anew" not in cluster.read_log("a")


def test_a_late_worker_restores_its_own_stage(run, archive):
    cluster = ArchivedCluster(run, archive, {**ONE_SITE, "c": (0, "east")}, ALL_SNAPSHOTS)
    expected = archive_first_steps(run, archive, 15)
    cluster.start_members(names="ac")
    cluster.wait_for_status("a", lambda status: status["phase"] == "stalled", "the run stalls")
    cluster.start_members(names="b")
    assert set(cluster.wait_for_exit()) == {0}
    assert "Restored step 15 " in cluster.read_log("b")
    assert cluster.list_computed_steps("b")[0] == 16
    cluster.check_commits(expected)


def test_empty_workers_wait_for_an_unreachable_archive(run, archive):
    cluster = ArchivedCluster(run, archive, ONE_SITE, ALL_SNAPSHOTS)
    expected = archive_first_steps(run, archive, 15)
    unmount_volume(archive)
    cluster.start_members()
    for name in ONE_SITE:
        status = cluster.wait_for_status(
            name, lambda status: "mount or create it" in status["waiting_for"], "it says why")
        assert status["last_commit"] is None
    mount_volume(archive)
    assert set(cluster.wait_for_exit()) == {0}
    assert cluster.list_computed_steps("a")[0] == 16
    cluster.check_commits(expected)


def test_empty_workers_refuse_the_archive_of_another_run(run, archive):
    cluster = ArchivedCluster(run, archive, ONE_SITE, {"training.seed": 4})
    check_success(train(run, settings={"training.seed": 5}))
    tree = read_tree(archive)
    cluster.start_members()
    assert set(cluster.wait_for_exit()) == {1}
    for name in ONE_SITE:
        assert f"error: the archive {archive} holds another run" in cluster.read_log(name)
        assert not cluster.read_commits(name)
    assert read_tree(archive) == tree


def test_an_outage_raises_alerts_and_stops_neither_training_nor_a_replacement(run, archive):
    cluster = ArchivedCluster(run, archive, {**ONE_SITE, "c": (1, "east")}, ENDLESS_RUN)
    cluster.start_members()
    cluster.wait_for_archive("a", 5)
    assert "Archive:" in cluster.query("status", "a").stdout
    unmount_volume(archive)
    status = cluster.wait_for_status(
        "a", lambda status: {"archive_error", "archive_behind"} <= list_alerts(status), "it alerts")
    cluster.kill("c")
    shutil.rmtree(cluster.get_directory("c"))
    cluster.start_members(names="c")
    step = status["last_commit"]["step"]
    cluster.wait_for_step("c", step + 1)
    mount_volume(archive)
    assert cluster.wait_for_archive("a", step)["error"] == ""


def test_a_replay_continues_from_the_archive(run, archive):
    """Stage 1 goes back to step 495 for a damaged object, and stage 0 follows during the replay."""
    cluster = ArchivedCluster(run, archive, ONE_SITE, {
        "training.steps": 505, "runtime.replay_delay_ms": 100, "checkpoint.keep_snapshots": 8})
    expected = archive_first_steps(run, archive, 500)
    flip_bit(find_state_path(archive, 500, 1))
    cluster.start_members()
    assert set(cluster.wait_for_exit()) == {0}
    assert "Restored step 495 " in cluster.read_log("b")
    # Either worker may do that, and the other then fetches the state from it.
    assert "Restored stage 0 of step 495 from the archive" in "".join(map(cluster.read_log, "ab"))
    assert 494 not in cluster.list_computed_steps("a") + cluster.list_computed_steps("b")
    cluster.check_commits(expected)


def test_workers_replay_an_origin_that_has_not_arrived(run, archive):
    cluster = ArchivedCluster(run, archive, ONE_SITE,
                              {**ALL_SNAPSHOTS, "runtime.replay_delay_ms": 100})
    check_success(train(run))
    fork_directory(run.directory / "train", 10, LOWER_RATE)
    expected = train_commits(run, settings={"checkpoint.archive": ""})
    shutil.rmtree(find_state_path(archive, 10, 0).parent)
    cluster.start_members()
    assert set(cluster.wait_for_exit()) == {0}
    cluster.check_commits(expected)


def test_a_lost_stage_comes_from_the_archive_without_a_replay(run, archive):
    cluster = ArchivedCluster(run, archive, ONE_SITE,
                              {**ENDLESS_RUN, "runtime.replay_delay_ms": 1000000})
    cluster.start_members()
    cluster.wait_for_archive("a", 5)
    cluster.kill("a", "b")
    shutil.rmtree(cluster.get_directory("b"))
    for path in cluster.get_directory("a").glob("runs/*/checkpoints/*-stage1-*"):
        path.unlink()
    unmount_volume(archive)
    cluster.start_members()
    cluster.wait_for_log("b", "Joined run")
    mount_volume(archive)
    cluster.wait_for_log("b", "from the archive, to shorten a replay")


def test_an_old_disk_follows_an_archived_rollback_after_an_outage(run, archive):
    cluster = ArchivedCluster(run, archive, ONE_SITE, {**ENDLESS_RUN, **ALL_SNAPSHOTS})
    cluster.start_members()
    cluster.wait_for_archive("a", 10)
    cluster.kill("a", "b")
    assert run.compute_reference_commits(1)  # It restores the newest step.
    step = list_archived_steps(list_keys(archive))[-1][1]
    fork_directory(run.directory / "train", step, {**LOWER_RATE, "training.steps": step + 10})
    expected = train_commits(run)
    unmount_volume(archive)
    cluster.start_members()
    cluster.wait_for_log("a", "cannot update the archive")
    mount_volume(archive)
    assert set(cluster.wait_for_exit()) == {0}
    cluster.check_commits(expected)


@pytest.mark.parametrize("has_empty_worker", [False, True])
def test_workers_keep_the_steps_that_a_fork_of_a_restored_directory_abandons(
        run, archive, has_empty_worker):
    """They learn of it from the archive, or from a new worker that has read the archive."""
    cluster = ArchivedCluster(run, archive, ONE_SITE, {**ENDLESS_RUN, **ALL_SNAPSHOTS})
    cluster.start_members()
    cluster.wait_for_archive("a", 10)
    cluster.kill("a", "b")
    fork_step = list_archived_steps(list_keys(archive))[-1][1]
    cluster.start_members("--set=checkpoint.archive=''")
    for name in "ab":
        cluster.wait_for_step(name, fork_step + 5)
    cluster.kill("a", "b")
    expected_digest = cluster.read_commits("a")[fork_step + 4]["digest"]
    assert run.compute_reference_commits(1)  # It restores `fork_step`.
    fork_directory(run.directory / "train", fork_step,
                   {**LOWER_RATE, "training.steps": fork_step + 10})
    check_success(train(run))
    if has_empty_worker:
        cluster.start("c", 1, "--paused", join="c")
        cluster.wait_for_log("c", "Joined run")
        cluster.start_workers({"a": 0, "b": 1}, "--paused", "--set=checkpoint.archive=''", join="c")
        wait_until(lambda: all(len(read_history(cluster.get_directory(name))) == 2
                               for name in "ab"), "a and b have adopted the fork")
        cluster.kill("a", "b", "c")
    cluster.start_members()
    assert set(cluster.wait_for_exit()) == {0}
    assert len(cluster.read_commits("a")) == fork_step + 10
    assert evaluate(*map(cluster.get_directory, "ab"), "--run", 0,
                    "--step", fork_step + 5)["digest"] == expected_digest


def test_pin_warns_until_the_archive_has_the_pin_and_the_step(run, archive):
    cluster = ArchivedCluster(run, archive, ONE_SITE, {**ENDLESS_RUN, **ALL_SNAPSHOTS})
    cluster.start_members()
    cluster.wait_for_archive("a", 5)
    cluster.kill("a", "b")
    cluster.start_paused({"a": 0, "b": 1})
    unmount_volume(archive)
    result = check_success(cluster.query("pin", "a", "--step", 5))
    assert "has not confirmed the pin of step 5" in result.stderr
    assert "The archive" not in result.stdout
    mount_volume(archive)
    wait_until(lambda: f"The archive {archive} has the pin and the checkpoints of step 5."
               in check_success(cluster.query("pin", "a", "--step", 5)).stdout, "it is confirmed")
    cluster.lose_disks()
    assert list(archive.glob("farpipe-1/pins/5-0-*"))
    assert (0, 5) in list_archived_steps(list_keys(archive))


@pytest.mark.parametrize("is_off_site", [False, True])
def test_an_off_site_archive_counts_as_a_site(run, archive, is_off_site):
    cluster = ArchivedCluster(run, archive, TWO_SITES,
                              {**ENDLESS_RUN, "checkpoint.archive_is_off_site": is_off_site})
    cluster.start_members()
    wait_until(lambda: all(len(cluster.read_commits(name)) > 10 for name in TWO_SITES),
               "all workers have joined")
    cluster.stop_workers("a")
    stages = {name: ONE_SITE[name][0] for name in ONE_SITE}
    cluster.fork_paused(stages, {"training.steps": 15}, "--fork-at", 5, "--force")
    cluster.start_members(names="ab")
    assert set(cluster.wait_for_exit()) == {0 if is_off_site else 5}
    assert ("the archive counts as a site" in cluster.read_log("a")) == is_off_site


def test_a_pin_that_only_the_archive_has_outlasts_the_workers_that_lack_it(run, archive):
    cluster = ArchivedCluster(run, archive, ONE_SITE, {
        **ENDLESS_RUN, **ALL_SNAPSHOTS, "checkpoint.archive_keep_snapshots": 1})
    cluster.start_members()
    cluster.wait_for_step("a", 10)
    wait_until(lambda: "has the pin" in cluster.query("pin", "a", "--step", 5).stdout,
               "the archive has the pin")
    cluster.kill("a", "b")
    commits = cluster.read_commits("a")
    for name in ONE_SITE:
        shutil.rmtree(cluster.get_directory(name) / "pins", ignore_errors=True)
        for path in list_checkpoint_paths(cluster.get_directory(name), 5):
            path.unlink()
    cluster.start_members()
    wait_until(lambda: (steps := list_archived_steps(list_keys(archive))[1:])
               and steps[0][1] > len(commits), "the archive's retention has run")
    cluster.kill("a", "b")
    assert evaluate(archive, "--step", 5)["digest"] == commits[4]["digest"]


def test_an_empty_worker_that_cannot_record_a_fork_joins_it(run, archive, faults):
    cluster = ArchivedCluster(run, archive, ONE_SITE, ENDLESS_RUN)
    cluster.start_members()
    cluster.wait_for_step("a", 10)
    cluster.fork("a", LOWER_RATE)
    cluster.wait_for_status("a", lambda status: status["forks"] and status["archive"]["has_record"],
                            "the fork is archived")
    faults.set_rules("sync workers/c/runs errno 5")
    cluster.start("c", 1)
    wait_until(lambda: "Joined run" in cluster.read_log("c"), "c joins", [cluster.processes["c"]])
    faults.set_rules()
    wait_until(lambda: len(list_run_directories(cluster.get_directory("c"))) == 2,
               "c has recorded the fork", [cluster.processes["c"]])
