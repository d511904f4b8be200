"""A switch to a fork, as the worker and the readers of its directory see it."""

import fcntl
import json
import os
import shutil
import signal
import socket

import pytest
from disk_faults import DiskFaults
from fork_helpers import (ALL_SNAPSHOTS, WorkerGroup, evaluate, list_pins, read_loss_curve, train,
                          train_commits)
from launched_run import ENDLESS_RUN, TIMEOUT_SECONDS, check_success, run_farpipe, wait_until
from run_layout import get_run_directory, has_fork

SETTINGS = {**ENDLESS_RUN, **ALL_SNAPSHOTS, "model.layers_per_stage": [1]}
NEW_RATE = {"optimizer.learning_rate": 0.001}


def start_single_worker(run, *arguments, settings=None, **options):
    group = WorkerGroup(run, {**SETTINGS, **(settings or {})})
    group.start("a", 0, *arguments, **options)
    group.wait_for_step("a", 12)
    return group


def check_fork_continues(group):
    step = group.fork("a", NEW_RATE)
    log_path = group.run.directory / "a.log"
    wait_until(lambda: log_path.read_text().count("Joined run") == 2
               or group.processes["a"].poll() is not None, "the worker has restarted")
    assert group.processes["a"].poll() is None
    group.wait_for_step("a", step + 3, run_count=2)


@pytest.mark.parametrize("changed_input", ["config", "secret", "working_directory"])
def test_switch_does_not_read_its_inputs_again(run, changed_input):
    working_directory = run.directory / "working_directory"
    working_directory.mkdir()
    group = start_single_worker(run, limit=lambda: os.chdir(working_directory))
    if changed_input == "config":
        run.config_path.write_text("misspelled = 1\n")
    elif changed_input == "secret":
        group.secret_option[1] = group.secret_option[1].rename(run.directory / "moved")
    else:
        working_directory.rmdir()
    check_fork_continues(group)


def test_switch_continues_without_the_directory_of_the_trace(run):
    trace_directory = run.directory / "traces"
    trace_directory.mkdir()
    group = start_single_worker(run, "--trace", trace_directory / "trace.json")
    trace_directory.rename(run.directory / "moved")
    check_fork_continues(group)


def test_fork_to_a_retired_int8_version_is_refused(run):
    group = start_single_worker(run, settings={"training.precision": "int8"})
    result = group.query("fork", "a", "--set=training.int8_version=1")
    assert result.returncode == 1 and "training.int8_version must be" in result.stderr


def test_switch_keeps_the_lock_and_the_trace(run):
    trace_path = run.directory / "trace.json"
    group = start_single_worker(run, "--trace", trace_path)
    trace = wait_until(trace_path.read_bytes, "the trace has events")
    client = run.start_process(["fork", group.get_directory("a"), *group.secret_option,
                                "--set=training.steps=999999"], run.directory / "fork.log")
    descriptor = os.open(group.get_directory("a"), os.O_RDONLY)
    while not client.poll() and not has_fork(group.get_directory("a")):
        with pytest.raises(BlockingIOError):
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    os.close(descriptor)
    assert client.wait(TIMEOUT_SECONDS) == 0
    assert trace_path.read_bytes().startswith(trace)


def test_sigterm_during_a_switch_ends_the_worker(run):
    faults = DiskFaults(run.directory)
    with faults.patch_environment():
        group = start_single_worker(run)
    faults.set_rules("sync /record.json delay 2000")
    run.start_process(["fork", group.get_directory("a"), *group.secret_option,
                       "--set=training.steps=999999"], run.directory / "fork.log")
    wait_until(lambda: any(group.get_directory("a").glob("runs/1-*/record*")),
               "the fork is recorded")
    group.processes["a"].terminate()
    assert group.wait_for_exit() == [-signal.SIGTERM]


def test_a_fork_that_ends_a_drain_advises_keeping_the_directory(run):
    group = start_single_worker(run, settings={"runtime.grace_period_ms": 600000})
    group.start("b", 0)
    group.wait_for_step("b", len(group.read_commits("a")) + 5)
    group.kill("b")
    wait_until(lambda: "worker_unreachable" in group.query("status", "a", "--json").stdout,
               "b is unreachable")
    group.processes["a"].terminate()  # The drain waits for b to return.
    log_path = run.directory / "a.log"
    wait_until(lambda: "Draining for" in log_path.read_text(), "a drains")
    run.start_process(["fork", group.get_directory("a"), *group.secret_option, "--fork-at=5",
                       "--set=training.steps=999999", "--force"], run.directory / "fork.log")
    assert group.wait_for_exit() == [-signal.SIGTERM]
    assert "another run. Keep this state directory." in log_path.read_text().splitlines()[-1]


def test_worker_accepts_connections_throughout_a_switch(run):
    faults = DiskFaults(run.directory)
    with faults.patch_environment():
        group = start_single_worker(run)
    faults.set_rules("rename a/commits.jsonl delay 1000")
    host, port = (group.get_directory("a") / "address").read_text().split(":")
    client = run.start_process(["fork", group.get_directory("a"), *group.secret_option,
                                "--set=training.steps=999999"], run.directory / "fork.log")
    wait_until(lambda: any(group.get_directory("a").glob("runs/1-*/commits.jsonl")),
               "the switch has begun")
    socket.create_connection((host, int(port))).close()
    assert client.wait(TIMEOUT_SECONDS) == 0


def test_readers_see_a_rollback_that_is_only_recorded(run):
    group = start_single_worker(run)
    group.kill("a")
    copy = shutil.copytree(group.get_directory("a"), run.directory / "copy")
    group.start("a", 0)
    group.fork("a", NEW_RATE, "--fork-at", 5)
    group.wait_for_step("a", 8, run_count=2)
    group.kill("a")
    # As if the worker had died directly after it confirmed the fork.
    fork_path = get_run_directory(group.get_directory("a"))
    (copy / "runs" / fork_path.name).mkdir()
    shutil.copy(fork_path / "record.json", copy / "runs" / fork_path.name)
    check_success(run_farpipe("verify", copy))
    assert evaluate(copy) == evaluate(group.get_directory("a"), "--step", 5)
    status = check_success(run_farpipe("status", copy, "--json", *group.secret_option))
    assert json.loads(status.stdout)["last_commit"]["step"] == 5


@pytest.mark.parametrize("rule", ["rename /record.backup.json", "rename train/commits.jsonl",
                                  "rename train/tensorboard/", "rename state/commits/"])
def test_interrupted_rollback_keeps_the_pins(run, faults, rule):
    run.configure([], ALL_SNAPSHOTS)
    output_directory = run.directory / "train"
    check_success(train(run))
    list_pins(output_directory, "--step", 20)
    expected = evaluate(output_directory, "--step", 20)
    shutil.copytree(output_directory, run.directory / "reference")
    faults.set_rules(f"{rule} kill 0")
    assert train(run, "train", 10, {"training.steps": 13}).returncode == -signal.SIGKILL
    faults.set_rules()
    assert train_commits(run) == train_commits(run, "reference", 10, {"training.steps": 13})
    assert [step for step, _ in read_loss_curve(output_directory)] == list(range(1, 14))
    assert evaluate(output_directory, "--step", 20) == expected


def test_abandoned_pin_is_usable_after_the_new_line_has_passed_it(run):
    run.configure([], {"training.steps": 13})
    output_directory = run.directory / "train"
    check_success(train(run))
    list_pins(output_directory, "--step", 13)
    expected = evaluate(output_directory, "--step", 13)
    check_success(train(run, fork_step=10, settings={"training.steps": 30}))
    assert evaluate(output_directory, "--step", 13) == expected
    check_success(train(run, fork_step=13, settings={"training.steps": 16}))
    assert evaluate(output_directory, "--step", 13) == expected
