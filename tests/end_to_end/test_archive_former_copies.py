"""The workers of a copy that has its own archive own that one, and no other."""

import shutil

import pytest
from archive_helpers import ArchivedCluster
from fork_helpers import ALL_SNAPSHOTS, format_overrides
from known_bugs import expect_failure
from launched_run import ENDLESS_RUN, check_success, wait_until

SNAPSHOT_INTERVAL = 5
SETTINGS = {**ENDLESS_RUN, "model.layers_per_stage": [1], **ALL_SNAPSHOTS,
            "checkpoint.snapshot_every": SNAPSHOT_INTERVAL}


def create_stopped_cluster(run, names):
    """Each of `names` has used the archive."""
    cluster = ArchivedCluster(run, run.directory / "archive", dict.fromkeys("ab", (0, "east")),
                              SETTINGS)
    cluster.start_workers(dict.fromkeys(names, 0), join=names)
    for name in names:
        cluster.wait_for_step(name, 10)
        cluster.wait_for_archive(name, 10)
        wait_until((cluster.get_directory(name) / "archive_owner").exists, f"{name} is an owner")
    cluster.stop_workers("a")
    return cluster


def switch_to_copy(run):
    """Returns the option that gives the copy its own archive."""
    run.output_directory = shutil.copytree(run.output_directory, run.directory / "copy")
    return f"--set=checkpoint.archive={run.directory}/own_archive"


def wait_for_former_copy(cluster, name):
    path = cluster.get_directory(name) / "archive_owner"
    wait_until(lambda: path.exists() and path.read_text().split()[4:6] == ["1", "1"],
               f"{name} is a confirmed owner and a former copy")


def request_fork(cluster, name):
    """Returns the result of a dry run at a snapshot that `name` takes after this call."""
    step = (len(cluster.read_commits(name)) // SNAPSHOT_INTERVAL + 2) * SNAPSHOT_INTERVAL
    cluster.wait_for_step(name, step + SNAPSHOT_INTERVAL)
    return cluster.query("fork", name, "--dry-run", "--force", "--fork-at", step,
                         *format_overrides({"optimizer.learning_rate": 0.001}))


@pytest.mark.parametrize("start_order", ["ab", "ba"])
def test_an_added_worker_of_a_former_copy_does_not_own_the_original_archive(run, start_order):
    """R620. The first worker of `start_order` creates the archive of the copy."""
    cluster = create_stopped_cluster(run, "a")
    archive_option = switch_to_copy(run)
    first_name, second_name = start_order
    cluster.start(first_name, 0, archive_option, join=first_name)
    cluster.wait_for_archive(first_name, 10)
    cluster.start(second_name, 0, archive_option, join=start_order)
    cluster.wait_for_step("b", len(cluster.read_commits("a")) + 10)
    wait_for_former_copy(cluster, "b")
    cluster.processes["a"].terminate()
    cluster.wait_for_exit(["a"])
    cluster.stop_workers("b")
    cluster.start("b", 0)
    cluster.wait_for_step("b", len(cluster.read_commits("b")) + 10)
    cluster.wait_for_status("b", lambda status: "deletes nothing" in status["archive"]["error"],
                            "b is a copy for the original's archive")
    result = request_fork(cluster, "b")
    assert result.returncode == 1 and "is a copy" in result.stderr, result


def test_every_copied_worker_owns_the_archive_that_one_of_them_has_created(run):
    """R622."""
    cluster = create_stopped_cluster(run, "ab")
    archive_option = switch_to_copy(run)
    cluster.start("a", 0, archive_option)
    wait_for_former_copy(cluster, "a")
    cluster.start("b", 0, archive_option)
    wait_for_former_copy(cluster, "b")
    cluster.wait_for_step("b", len(cluster.read_commits("a")) + 10)
    check_success(request_fork(cluster, "b"))


def test_a_restored_cluster_is_forked_after_its_moved_directory_is_retired(run):
    cluster = create_stopped_cluster(run, "a")
    cluster.lose_disks()
    cluster.start("b", 0, join="b")
    cluster.wait_for_log("b", "Restored step")
    cluster.start("a", 0, join="ab")
    cluster.wait_for_step("a", len(cluster.read_commits("b")) + 10)
    owner_path = cluster.get_directory("a") / "archive_owner"
    wait_until(owner_path.exists, "a is an owner")
    cluster.stop_workers("a")
    archive_line = owner_path.read_text().splitlines()[1]
    owner_path.write_text(f"1\n{archive_line}\n/previous/disk\n")
    cluster.start_workers(dict.fromkeys("ab", 0))
    wait_until(lambda: "copy" in (cluster.get_directory("b") / "archive_owner").read_text().split(),
               "b has met the moved directory")
    cluster.wait_for_step("b", len(cluster.read_commits("a")) + 10)
    cluster.processes["a"].terminate()
    cluster.wait_for_exit(["a"])
    cluster.wait_for_step("b", len(cluster.read_commits("a")) + 10)
    result = request_fork(cluster, "b")
    assert result.returncode == 0 or "is a copy" in result.stderr, result
    with expect_failure("R621"):
        assert result.returncode == 0, result
