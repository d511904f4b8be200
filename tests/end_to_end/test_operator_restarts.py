"""Operator commands after moved data, a restored backup, damaged files or forks."""

import shutil

from disk_faults import DiskFaults
from fork_helpers import ALL_SNAPSHOTS, WorkerGroup, read_commits, read_runs, train
from launched_run import (ENDLESS_RUN, TIMEOUT_SECONDS, check_success, create_workers,
                          run_farpipe, wait_until)
from run_layout import has_fork


def test_moved_data_does_not_repeat_an_earlier_fork(run):
    group = WorkerGroup(run, {**ENDLESS_RUN, **ALL_SNAPSHOTS})
    data_option = f'--set=data.train=["{run.directory}/train.bin"]'
    first_fork = ["--fork-at", 5, "--set=training.steps=2000000"]
    second_fork = ["--fork-at", 10, "--set=optimizer.learning_rate=0.005"]
    for run_count, arguments in enumerate([[], first_fork], start=1):
        group.start("s0a", 0, data_option, *arguments)
        group.start("s1a", 1, *arguments)
        group.wait_for_step("s0a", 6 * run_count, run_count)
        check_success(group.query("stop", "s0a"))
        group.wait_for_exit()
    # s0a keeps its command line, and follows the second fork.
    group.start("s0a", 0, data_option, *first_fork)
    group.start("s1a", 1, *first_fork)
    group.start("s0b", 0, *second_fork)
    for name in group.processes:
        group.wait_for_step(name, 20, run_count=3)

    group.kill("s0a")
    moved_path = shutil.copy(run.directory / "train.bin", run.directory / "moved.bin")
    log_path = run.directory / "s0a.log"
    log_path.write_text("")
    group.start("s0a", 0, f'--set=data.train=["{moved_path}"]', *first_fork)
    wait_until(lambda: "Joined run" in log_path.read_text()
               or group.processes["s0a"].poll() is not None, "s0a joins or exits")
    assert [record["fork_step"] for record in read_runs(group.get_directory("s0a"))] == [
        0, 5, 10]


def test_launch_refuses_a_backup_of_an_earlier_fork_over_its_directory(run):
    run.configure(create_workers([1]), {"model.layers_per_stage": [1], "training.steps": 5,
                                        "training.microbatches": 1})
    first_fork = ["--fork-at", 5, "--set=training.steps=10"]
    assert run.launch() == 0
    assert run.launch(*first_fork) == 0
    backup_directory = shutil.copytree(run.output_directory, run.directory / "backup")
    # The backup has no file that replaces the commit log's second segment, from step 257.
    assert run.launch("--fork-at", 5, "--set=training.steps=260") == 0
    shutil.copytree(backup_directory, run.output_directory, dirs_exist_ok=True)

    status = run_farpipe("status", run.output_directory)
    run.launch(*first_fork)
    assert "mixes two runs" in run.log_path.read_text(), status.stdout


def test_launch_replays_a_damaged_final_step(run):
    run.configure(create_workers([1, 1, 1]), {"training.steps": 8})
    assert run.launch() == 0
    for path in run.output_directory.glob("workers/*/runs/*/checkpoints/step000000008-stage1-*"):
        content = bytearray(path.read_bytes())
        content[-100] ^= 1
        path.write_bytes(content)

    assert run.launch() == 0
    result = run_farpipe("export", run.output_directory, "--output", run.directory / "export")
    assert result.returncode == 0, result.stderr


def test_new_fork_options_are_not_taken_for_an_earlier_live_fork(run):
    run.configure(create_workers([1, 1]),
                  {**ENDLESS_RUN, **ALL_SNAPSHOTS, "model.layers_per_stage": [1, 1]})
    launcher = run.start_launch()
    run.wait_for_step(12, launcher)
    for run_count, (step, rate) in enumerate([(10, 0.01), (5, 0.03)], start=2):
        check_success(run_farpipe("fork", run.output_directory, "--fork-at", step,
                                  f"--set=optimizer.learning_rate={rate}"))
        wait_until(lambda: has_fork(run.output_directory)
                   and len(read_runs(run.output_directory)) == run_count, "the launcher follows")
    check_success(run_farpipe("stop", run.output_directory))
    assert launcher.wait(TIMEOUT_SECONDS) == 0

    run.log_path.write_text("")
    launcher = run.start_launch("--fork-at", 10, "--set=optimizer.learning_rate=0.01")
    wait_until(lambda: "Starting" in run.log_path.read_text() or launcher.poll() is not None,
               "the launcher starts or refuses")
    assert launcher.poll() == 1 or len(read_runs(run.output_directory)) == 4


def test_verify_with_slow_reads_accepts_a_running_trainer(run):
    run.configure([], {**ENDLESS_RUN, "training.microbatches": 1,
                       "checkpoint.snapshot_every": 100000})
    directory = run.directory / "train"
    run.start_process(["train", run.config_path, "--output", directory, "--threads", 1],
                      run.directory / "train.log")
    wait_until(lambda: len(read_commits(directory)) >= 3, "step 3 is committed")
    disk_faults = DiskFaults(run.directory)
    disk_faults.set_rules("read .checkpoint delay 1000")
    with disk_faults.patch_environment():
        result = run_farpipe("verify", directory)
    assert result.returncode == 0, result.stdout


def test_pin_in_a_parent_directory_survives_its_removal(run):
    run.configure([], {"training.steps": 20})
    check_success(train(run))
    check_success(train(run, fork_step=5, settings={"training.steps": 8}))
    state_directory = run.directory / "train" / "state"
    pin_result = run_farpipe("pin", state_directory / "parents" / "0", "--step", 15)
    shutil.rmtree(state_directory / "parents")
    assert pin_result.returncode == 1 or any(state_directory.rglob("step000000015-*"))
