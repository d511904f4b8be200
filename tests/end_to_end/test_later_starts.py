"""Starts with incomplete data, after a downgrade, on a terminal, and with a read error."""

import fcntl
import os
import pty
import termios

import pytest
from disk_faults import DiskFaults
from fork_helpers import WorkerGroup, list_pins, read_runs, train
from launched_run import (ENDLESS_RUN, FIXED_STAGES, check_success, create_workers,
                          generate_tokens, wait_until, write_shard)


def read_log(run, name):
    return (run.directory / f"{name}.log").read_text()


def copy_shards(run, name, shard_count):
    """Returns the option that selects worker `name`'s local copy of the data."""
    for index in range(shard_count):
        write_shard(run.directory / f"{name}-{index}.bin", generate_tokens(20000, seed=10 + index))
    return f"--set=data.train={run.directory}/{name}-*.bin"


@pytest.mark.parametrize("is_incomplete", [True])
def test_new_worker_with_incomplete_data_does_not_roll_back(run, is_incomplete):
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES})
    data_option = copy_shards(run, "a", 2)
    group.start("a", 0, data_option, "--set=training.steps=10")
    group.start("b", 1, "--set=training.steps=10")
    assert group.wait_for_exit() == [0, 0]
    options = ["--fork-at", 10, "--set=training.steps=1000000"]
    group.start("b", 1, *options)
    group.start("a", 0, data_option, *options)
    group.wait_for_step("b", 100, run_count=2)
    group.start("c", 0, copy_shards(run, "c", 1 if is_incomplete else 2), *options)
    wait_until(lambda: group.processes["c"].poll() is not None
               or "waiting for its data" in read_log(run, "c")
               or len(group.read_commits("c")) >= 20, "c rejects its data or commits step 20")
    assert len(read_runs(group.get_directory("b"))) == 2


@pytest.mark.parametrize("has_run_json", [True, False])
def test_fork_of_release_030_resumes_after_a_second_upgrade(run, has_run_json):
    run.configure([], {"training.steps": 10})
    check_success(train(run))
    check_success(train(run, fork_step=10, settings={"training.steps": 20}))
    directory = run.directory / "train"
    # Release 0.3.0 neither archives nor writes this file.
    (directory / "parents/0/run.backup.json").replace(directory / "run.backup.json")
    if not has_run_json:  # It was killed after the switch.
        (directory / "run.json").unlink()
    check_success(train(run, fork_step=10, settings={"training.steps": 20}))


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
