"""Old commit records remain available although a disk has lost them or hangs."""

from fork_helpers import ALL_SNAPSHOTS, WorkerGroup, read_commits, train, train_commits
from launched_run import ENDLESS_RUN, check_success, create_workers, run_farpipe, wait_until
from test_damaged_files import SMALLEST_MODEL, damage_record, lose_record


def test_new_worker_gets_the_records_of_a_hung_disk(run, faults):
    group = WorkerGroup(run, {**ENDLESS_RUN, **SMALLEST_MODEL, "training.validate_every": 2,
                              "runtime.disk_timeout_ms": 3000})
    group.start("a", 0)
    wait_until(lambda: len(run.read_events("a", "commit")) >= 12, "the log has 12 steps")
    group.wait_for_step("a", 12)
    group.kill("a")
    expected_commits = group.read_commits("a")[:5]
    # Only the records after a gap are among the recent ones in memory.
    lose_record(group.get_directory("a"), 6)
    step = len(group.read_commits("a")) + 5
    group.start("a", 0)
    group.wait_for_step("a", step)
    faults.set_rules("sync workers/a/ delay 2000000")
    wait_until(lambda: "no progress" in group.query("status", "a").stdout, "the disk of a hangs")
    step = len(group.read_commits("a")) + 10
    group.start("c", 0)
    wait_until(lambda: any(event["step"] > step for event in run.read_events("c", "commit")),
               "the new worker logs new commits")
    group.wait_for_step("c", 5)
    assert group.read_commits("c")[:5] == expected_commits


def test_train_computes_lost_records_again(run):
    run.configure([], ALL_SNAPSHOTS)
    commits = train_commits(run)
    directory = run.directory / "train"
    for step in [2, 11, 12, 15, 16]:
        lose_record(directory / "state", step, directory)
    assert "computing steps 11 to 12 again" in check_success(train(run)).stdout
    check_success(run_farpipe("verify", directory))
    assert "computing steps" not in check_success(train(run)).stdout
    assert read_commits(directory) == commits


def test_workers_restore_a_record_that_every_log_has_lost(run):
    run.configure(create_workers([1, 1, 1]), ALL_SNAPSHOTS)
    arguments = ["launch", run.config_path, "--output", run.output_directory, "--no-pin"]
    check_success(run_farpipe(*arguments))
    for directory in (run.output_directory / "workers").iterdir():
        damage_record(directory, 11)
    check_success(run_farpipe(*arguments))
    result = run_farpipe("verify", run.output_directory)
    assert result.returncode == 0, result.stdout


def test_a_new_worker_reports_every_step_although_every_log_had_lost_records(run):
    group = WorkerGroup(run, {**ENDLESS_RUN, **SMALLEST_MODEL})
    group.start("a", 0)
    group.wait_for_step("a", 12)
    group.kill("a")
    expected_commits = group.read_commits("a")[:12]
    for step in [1, 3, 4]:
        damage_record(group.get_directory("a"), step)
    group.start("a", 0)
    group.start("c", 0)
    group.wait_for_step("c", 12)
    assert group.read_commits("c")[:12] == expected_commits


def test_train_restores_records_from_before_its_fork(run):
    run.configure([], ALL_SNAPSHOTS)
    train_commits(run)
    run.configure([], {**ALL_SNAPSHOTS, "training.steps": 13})
    commits = train_commits(run, fork_step=10, settings={"training.steps": 13})
    directory = run.directory / "train"
    # The backup also has step 11 of the abandoned run.
    for step in [3, 11]:
        damage_record(directory / "state", step)
    assert "computing steps" not in check_success(train(run)).stdout
    check_success(run_farpipe("verify", directory))
    assert read_commits(directory) == commits
