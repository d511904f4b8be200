"""Starts and operator commands after a restored backup, damaged files or changed workers."""

import fcntl
import os
import pty
import shutil
import termios

import pytest
from disk_faults import DiskFaults
from fork_helpers import evaluate, fork_directory, list_pins, read_commits, train
from launched_run import ENDLESS_RUN, check_success, create_workers, run_farpipe, wait_until
from run_layout import list_checkpoint_paths


def test_launch_continues_the_later_fork_under_a_backup_of_an_earlier_one(run):
    run.configure(create_workers([1]), {"model.layers_per_stage": [1], "training.steps": 5,
                                        "training.microbatches": 1})
    assert run.launch() == 0
    fork_directory(run.output_directory, 5, {"training.steps": 10})
    assert run.launch() == 0
    backup_directory = shutil.copytree(run.output_directory, run.directory / "backup")
    # The backup has no file that replaces the commit log's second segment, from step 257.
    fork_directory(run.output_directory, 5, {"training.steps": 260})
    assert run.launch() == 0
    expected = read_commits(run.output_directory)
    shutil.copytree(backup_directory, run.output_directory, dirs_exist_ok=True)

    assert run.launch() == 0
    assert read_commits(run.output_directory) == expected


def test_backup_with_two_abandoned_segments_does_not_yield_the_abandoned_line(run):
    # The rolled-back directory replaces neither of the log's segments from steps 257 and 513.
    run.configure([], {"model.layers_per_stage": [1], "training.steps": 513,
                       "training.microbatches": 1, "training.validate_every": 1000,
                       "checkpoint.snapshot_every": 100})
    directory = run.directory / "train"
    check_success(train(run))
    backup_directory = shutil.copytree(directory, run.directory / "backup")
    check_success(train(run, fork_step=200, settings={"training.steps": 205}))
    shutil.copytree(directory, backup_directory, dirs_exist_ok=True)
    expected_digest = evaluate(directory)["digest"]

    assert evaluate(backup_directory)["digest"] == expected_digest


def test_launch_replays_a_damaged_final_step(run):
    run.configure(create_workers([1, 1, 1]), {"training.steps": 8})
    assert run.launch() == 0
    for path in list_checkpoint_paths(run.output_directory, step=8, stage=1):
        content = bytearray(path.read_bytes())
        content[-100] ^= 1
        path.write_bytes(content)

    assert run.launch() == 0
    result = run_farpipe("export", run.output_directory, "--output", run.directory / "export")
    assert result.returncode == 0, result.stderr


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


def test_launch_with_stale_workers_does_not_recompute_commits(run):
    workers = create_workers([2, 2])
    settings = {"model.layers_per_stage": [1, 1], **ENDLESS_RUN}
    for selected_workers, step_count in [(workers, 20), (workers[::2], 150)]:
        run.configure(selected_workers, settings)
        process = run.start_launch()
        run.wait_for_step(len(run.read_commits()) + step_count, process)
        check_success(run_farpipe("stop", run.output_directory))
        assert process.wait() == 0
    committed_step = len(run.read_commits())
    run.configure(workers[1::2], settings)
    process = run.start_launch()
    status = run.wait_for_status(
        lambda status: process.poll() == 1 or status["phase"] == "training", "launch has started")
    assert status["last_commit"]["step"] >= committed_step


def test_launch_refuses_workers_of_which_one_stage_is_stale(run):
    workers = create_workers([1, 1])
    run.configure(workers, {"model.layers_per_stage": [1, 1], "training.steps": 20})
    arguments = ["launch", run.config_path, "--output", run.output_directory, "--no-pin"]
    check_success(run_farpipe(*arguments))
    paths = [path for path in list_checkpoint_paths(run.output_directory, stage=1)
             if path.name >= "step000000010"]
    shutil.copytree(max(paths, key=lambda path: path.name).parents[3],
                    run.output_directory / "workers/unlisted")
    for path in paths:
        path.unlink()
    result = run_farpipe(*arguments)
    assert result.returncode == 1 and "hold no step after 5" in result.stderr


@pytest.mark.parametrize("is_controlling_terminal", [True])
@pytest.mark.parametrize("command", ["train", "launch"])
def test_run_continues_after_its_terminal_closes(run, command, is_controlling_terminal):
    run.configure(create_workers([1]), {**ENDLESS_RUN, "model.layers_per_stage": [1]})
    master_descriptor, slave_descriptor = pty.openpty()

    def attach_terminal():
        for descriptor in range(3):
            os.dup2(slave_descriptor, descriptor)
        if is_controlling_terminal:
            fcntl.ioctl(0, termios.TIOCSCTTY, 0)

    process = run.start_process(
        [command, run.config_path, "--output", run.output_directory, "--threads=1",
         *(["--no-pin"] if command == "launch" else [])], run.log_path, preexec_fn=attach_terminal)
    os.close(slave_descriptor)
    run.wait_for_step(5, process)
    os.close(master_descriptor)
    expected_count = len(run.read_commits()) + 50
    wait_until(lambda: process.poll() is not None or len(run.read_commits()) >= expected_count,
               "the process exits or commits 50 steps")
    assert process.poll() is None


@pytest.mark.parametrize("has_read_error", [True])
def test_change_of_settings_pins_snapshots_after_a_read_error(run, has_read_error):
    run.configure([], {"training.steps": 32, "model.layers_per_stage": [1]})
    check_success(train(run))
    faults = DiskFaults(run.directory)
    faults.set_rules(*(["read state/retention errno 5"] if has_read_error else []))
    with faults.patch_environment():
        check_success(train(run, fork_step=32,
                            settings={"training.steps": 44, "checkpoint.snapshot_every": 7}))
    assert "step 30:" in list_pins(run.directory / "train")
