"""Forks that follow other forks, or that involve stale and new workers."""

import json
import shutil
import signal
import socket

from fork_helpers import (ALL_SNAPSHOTS, WorkerGroup, list_losses, list_pins, read_commits,
                          read_runs, train)
from launched_run import (ENDLESS_RUN, FIXED_STAGES, check_success, generate_tokens, run_farpipe,
                          wait_until, write_shard)
from test_fork_options import create_data_options
from test_later_starts import copy_shards, read_log


class StaticAddressGroup(WorkerGroup):
    """Workers a to d, each on its own machine and with all four addresses in --join."""

    def __init__(self, run, settings):
        super().__init__(run, settings)
        self.sockets = {name: socket.socket() for name in "abcd"}
        self.addresses = {}
        for name, reserved_socket in self.sockets.items():
            reserved_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reserved_socket.bind(("127.0.0.1", 0))
            self.addresses[name] = f"127.0.0.1:{reserved_socket.getsockname()[1]}"

    def start(self, name, stage, *arguments, site="east"):
        self.processes[name] = self.run.start_process(
            ["worker", self.run.config_path, "--name", name, "--machine", name, "--site", site,
             *([] if stage is None else ["--stage", stage]), "--listen", self.addresses[name],
             "--state-dir", self.get_directory(name), "--join", ",".join(self.addresses.values()),
             "--threads", 1, "--monitor", "off", *self.secret_option, *arguments],
            self.run.directory / f"{name}.log")

    def read_log(self, name):
        return (self.run.directory / f"{name}.log").read_text()

    def stop_workers(self, name):
        check_success(self.query("stop", name))
        assert set(self.wait_for_exit()) == {3}


def test_joiner_with_incomplete_data_after_a_live_fork_does_not_roll_back(run):
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES})
    data_option = copy_shards(run, "a", 2)
    group.start("a", 0, data_option, "--set=training.steps=10")
    group.start("b", 1, "--set=training.steps=10")
    assert group.wait_for_exit() == [0, 0]
    options = ["--fork-at", 10, "--set=training.steps=1000000"]
    group.start("b", 1, *options)
    group.start("a", 0, data_option, *options)
    group.wait_for_step("b", 50, run_count=2)
    fork_step = group.fork("a", {"optimizer.learning_rate": 0.001})
    group.wait_for_step("b", fork_step + 20, run_count=3)
    expected_count = len(read_runs(group.get_directory("b")))
    group.start("c", 0, copy_shards(run, "c", 1), *options)
    wait_until(lambda: group.processes["c"].poll() is not None
               or "waiting for its data" in read_log(run, "c")
               or len(group.read_commits("c")) >= 20, "c rejects its data or commits step 20")
    assert len(read_runs(group.get_directory("b"))) == expected_count


def test_stale_worker_without_a_stage_does_not_fork_alone(run):
    group = StaticAddressGroup(run, {**ENDLESS_RUN, **ALL_SNAPSHOTS})
    stages = dict(zip("abc", [None] * 3))
    for name in "ab":
        group.start(name, stages[name])
    group.wait_for_step("a", 20)
    group.start("c", stages["c"])
    group.wait_for_step("c", len(group.read_commits("a")) + 20)
    group.kill("a")
    group.wait_for_step("b", len(group.read_commits("b")) + 20)
    group.fork("b", {"optimizer.learning_rate": 0.001}, "--fork-at", 5)
    group.wait_for_step("b", 30, run_count=2)
    group.stop_workers("b")
    options = ["--fork-at", 15, "--set=training.steps=2000000"]
    group.start("a", stages["a"], *options)
    wait_until(lambda: "Switching to a fork" in group.read_log("a")
               or "the fork is waiting" in group.read_log("a"), "the survey of worker a ends")
    for name in "bc":
        group.start(name, stages[name], *options)
    group.wait_for_step("b", 60, run_count=3)
    run_ids = {read_runs(group.get_directory(name))[-1]["run_id"] for name in "abc"}
    assert len(run_ids) == 1


def test_empty_replacement_does_not_ignore_new_data_options(run):
    group = StaticAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})

    def start_data_fork(seed):
        path = run.directory / f"train{seed}.bin"
        write_shard(path, generate_tokens(20000, seed))
        for name, stage in [("b", 1), ("a", 0)]:
            group.start(name, stage, "--fork-at", 10, f"--set=data.train={path}")

    group.start("a", 0)
    group.start("b", 1)
    group.wait_for_step("a", 15)
    group.stop_workers("a")
    start_data_fork(3)
    group.wait_for_step("a", 20, run_count=2)
    group.stop_workers("a")
    last_step = len(group.read_commits("b"))
    shutil.rmtree(group.get_directory("a"))
    start_data_fork(4)
    wait_until(lambda: len(group.read_commits("b")) > last_step + 10, "training continues")
    assert "train4.bin" in str(read_runs(group.get_directory("b"))[-1]["data_overrides"])


def test_fork_at_a_pin_after_a_repeated_fork_loads_the_pin(run):
    group = StaticAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, "checkpoint.history_mib": 0})
    directories = [group.get_directory(name) for name in "ab"]
    group.start("a", 0)
    group.start("b", 1)
    group.wait_for_step("a", 5)
    origin_step = group.fork("a", {"optimizer.learning_rate": 0.001})
    pin_step = origin_step // 5 * 5 + 10
    group.wait_for_step("a", pin_step, run_count=2)
    check_success(run_farpipe("pin", *directories, "--step", pin_step))
    group.fork("a", {"optimizer.learning_rate": 0.001},
               "--fork-at", origin_step)
    group.wait_for_step("a", pin_step + 25, run_count=3)
    wait_until(lambda: f"step {pin_step}:" not in list_pins(*directories), "the new step expires")
    assert f"step {pin_step} before a rollback: stages 0 1" in list_pins(*directories)
    data_path = run.directory / "train3.bin"
    write_shard(data_path, generate_tokens(20000, seed=3))
    group.fork("a", {"data.train": [str(data_path)]}, "--fork-at", pin_step)
    (run.directory / "train.bin").unlink()
    group.wait_for_step("a", 0, run_count=4)
    wait_until(lambda: len(group.read_commits("a")) > pin_step
               or "needs the earlier run's data" in group.read_log("a"), "the fork runs or stalls")
    assert len(group.read_commits("a")) > pin_step


def test_undone_fork_to_adamw_keeps_an_explicit_precision(run):
    run.configure([], {"training.steps": 8, **ALL_SNAPSHOTS})
    check_success(train(run))
    check_success(train(run, fork_step=5, settings={"training.precision": "bf16",
                                                    "optimizer.learning_rate": 0.01}))
    expected = list_losses(read_commits(run.directory / "train"))
    check_success(train(run, fork_step=5, settings={
        "optimizer.name": "adamw", "optimizer.learning_rate": 0.001}))
    check_success(train(
        run, fork_step=5, settings={"optimizer.name": "muon", "optimizer.learning_rate": 0.01},
        arguments=["--revert=optimizer.name", "--revert=optimizer.learning_rate"]))
    lines = (run.directory / "train/resolved_config.toml").read_text().splitlines()
    actual = list_losses(read_commits(run.directory / "train"))
    assert ('precision = "bf16"' in lines, actual) == (True, expected)


def test_fork_through_a_restarted_isolated_worker_does_not_roll_back(run):
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})
    group.start("a", 0)
    group.start("b", 1, site="west")
    group.wait_for_step("a", 12)
    group.kill("a")  # It holds the second copy of stage 1.
    group.start("c", 0)
    group.wait_for_step("b", len(group.read_commits("a")) + 30)
    expected = group.read_commits("b")
    paused_processes = [group.processes[name] for name in "bc"]
    for process in paused_processes:
        process.send_signal(signal.SIGSTOP)
    group.start("a", 0)
    wait_until(lambda: json.loads(group.query("status", "a", "--json").stdout or "{}").get(
        "workers"), "the status of a lists a worker")
    result = group.query("fork", "a", "--set=optimizer.learning_rate=0.002")
    for process in paused_processes:
        process.send_signal(signal.SIGCONT)
    group.wait_for_step("b", len(expected), run_count=2 if result.returncode == 0 else 1)
    actual = group.read_commits("b")
    assert sum(old != new for old, new in zip(expected, actual)) == 0, result.stdout


def test_dropping_one_of_two_data_options_does_not_roll_back(run):
    run.configure([], {"training.steps": 20, **ALL_SNAPSHOTS})
    write_shard(run.directory / "val2.bin", generate_tokens(2000, seed=9))
    options = [*create_data_options(run, 3), f"--set=data.validation={run.directory}/val2.bin"]
    for arguments in [[], options, options[:-1]]:
        check_success(train(run, arguments=arguments))
    assert len(read_runs(run.directory / "train")) == 2
