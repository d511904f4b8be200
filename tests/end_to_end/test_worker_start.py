"""What a starting worker may do to a run, given its directory and the workers that it reaches."""

import shutil
import signal
import socket

import pytest
from fork_helpers import ALL_SNAPSHOTS, WorkerGroup, read_runs, train, train_commits
from launched_run import ENDLESS_RUN, FIXED_STAGES, generate_tokens, wait_until, write_shard


class FixedAddressGroup(WorkerGroup):
    """Each worker keeps its address across restarts, and joins the workers that are named."""

    def __init__(self, run, settings):
        super().__init__(run, settings)
        self.sockets = {}
        self.settings = {"model.layers_per_stage": [1, 1], **settings}

    def edit_config(self, settings):
        self.run.configure([], {**self.settings, **settings})

    def get_address(self, name):
        if name not in self.sockets:
            self.sockets[name] = socket.socket()
            self.sockets[name].setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            self.sockets[name].bind(("127.0.0.1", 0))
        return f"127.0.0.1:{self.sockets[name].getsockname()[1]}"

    def start_worker(self, name, stage, join, *arguments):
        self.processes[name] = self.run.start_process(
            ["worker", self.run.config_path, "--name", name, "--site", "east", "--threads", 1,
             "--stage", stage, "--listen", self.get_address(name), "--monitor", "off",
             "--state-dir", self.get_directory(name), *self.secret_option,
             "--join", ",".join(map(self.get_address, join)), *arguments],
            self.run.directory / f"{name}.log")

    def read_log(self, name):
        return (self.run.directory / f"{name}.log").read_text()

    def wait_for_log(self, name, text):
        wait_until(lambda: text in self.read_log(name), f"{name} prints {text!r}")


@pytest.fixture
def group(run):
    workers = FixedAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})
    yield workers
    for reserved_socket in workers.sockets.values():
        reserved_socket.close()


def start_pair(group, names, *arguments):
    for stage, name in enumerate(names):
        group.start_worker(name, stage, names, *arguments)


def test_a_fork_of_copied_directories_does_not_reach_the_original(group):
    start_pair(group, "ab")
    group.wait_for_step("a", 6)
    wait_until(lambda: group.get_address("b").encode()
               in (group.get_directory("a") / "metadata").read_bytes(), "a stores b's address")
    group.kill("a", "b")
    for name, copy_name in zip("ab", "xy"):
        shutil.copytree(group.get_directory(name), group.get_directory(copy_name))
    start_pair(group, "ab")
    group.wait_for_step("a", len(group.read_commits("a")) + 5)
    start_pair(group, "xy", "--fork-at=5", "--set=optimizer.learning_rate=0.001")
    group.wait_for_step("y", 300, run_count=2)
    assert not any((group.get_directory(name) / "forks.json").exists() for name in "ab")


def test_a_forked_worker_waits_for_its_data(run, group):
    start_pair(group, "ab")
    group.wait_for_step("a", 3)
    group.wait_for_step("a", group.fork("a", {"optimizer.learning_rate": 0.01}) + 1, run_count=2)
    group.kill("a", "b")
    (run.directory / "train.bin").rename(run.directory / "unmounted.bin")
    group.start_worker("a", 0, "b")
    group.wait_for_log("a", f"cannot connect to {group.get_address('b')}")
    group.start_worker("b", 1, "a")
    group.wait_for_log("b", "it is waiting for its data")
    (run.directory / "unmounted.bin").rename(run.directory / "train.bin")
    group.wait_for_step("b", len(group.read_commits("a")) + 5, run_count=2)


FORK_OPTIONS = ["--fork-at=5", "--set=training.steps=900000"]


def list_fork_steps(group, name):
    return [record["fork_step"] for record in read_runs(group.get_directory(name))[1:]]


def test_leftover_fork_options_do_not_fork_again(run, group):
    start_pair(group, "ab")
    group.wait_for_step("b", 12)
    group.kill("a", "b")
    start_pair(group, "ab", *FORK_OPTIONS)
    group.wait_for_step("a", 12, run_count=2)
    group.edit_config({"optimizer.learning_rate": 0.0011})
    live_step = group.fork("a", {}, run.config_path)
    group.wait_for_step("a", live_step + 5, run_count=3)
    assert list_fork_steps(group, "a") == [5, live_step]
    group.kill("a")
    write_shard(run.directory / "train.bin", generate_tokens(10000, seed=3))
    group.start_worker("a", 0, "ab", *FORK_OPTIONS)
    group.wait_for_log("a", "waiting for its data: ")
    assert list_fork_steps(group, "a") == list_fork_steps(group, "b") == [5, live_step]


def test_train_refuses_used_fork_options_after_an_edit(run):
    run.configure([], {**ALL_SNAPSHOTS, "training.steps": 5})
    train_commits(run)
    commits = train_commits(run, fork_step=5, settings={"training.steps": 8})
    run.configure([], {**ALL_SNAPSHOTS, "training.steps": 5, "optimizer.learning_rate": 0.0011})
    result = train(run, fork_step=5, settings={"training.steps": 8})
    assert result.returncode == 1 and "never fork twice" in result.stderr
    assert commits != train_commits(
        run, fork_step=5, settings={"training.steps": 8, "optimizer.learning_rate": 0.0011})


def test_an_override_with_the_files_superseded_value_is_not_ignored(run):
    run.configure([], {**ALL_SNAPSHOTS, "training.steps": 5, "optimizer.learning_rate": 0.002})
    train_commits(run)
    train_commits(run, fork_step=5, settings={"training.steps": 7, "optimizer.learning_rate": 1e-3})
    train_commits(run, fork_step=7, settings={"training.steps": 9})
    train_commits(run, fork_step=7, settings={"training.steps": 9, "optimizer.learning_rate": 2e-3})
    assert "optimizer.learning_rate = 0.002" in read_runs(run.directory / "train")[-1]["definition"]


def test_a_worker_that_missed_a_fork_learns_it_before_it_forks(group):
    start_pair(group, "ab")
    group.start_worker("c", 0, "ab")
    group.wait_for_step("c", 12)
    group.kill("c")
    step = len(group.read_commits("c")) // 5 * 5
    live_step = group.fork("a", {"optimizer.learning_rate": 0.0011})
    group.wait_for_step("b", live_step + 2, run_count=2)
    group.kill("a", "b")
    options = [f"--fork-at={step}", "--set=training.steps=900000"]
    group.start_worker("c", 0, "ab", *options)
    group.wait_for_log("c", "the fork is waiting for a worker of stage 1")
    assert not list(group.get_directory("c").glob("forks*"))
    start_pair(group, "ab", *options)
    for name in "abc":
        group.wait_for_step(name, step + 2, run_count=3)
        assert list_fork_steps(group, name) == [live_step, step]


def test_new_workers_ask_every_join_address_before_they_start_a_run(run, group):
    start_pair(group, "ab")
    group.wait_for_step("a", 3)
    # The timeout outlasts the pause below.
    group.edit_config({"training.steps": 900000, "runtime.peer_timeout_ms": 60000})
    step = group.fork("a", {}, run.config_path)
    group.wait_for_step("b", step + 1, run_count=2)
    group.processes["a"].send_signal(signal.SIGSTOP)
    group.start_worker("x", 0, "ay")
    group.start_worker("y", 1, "x")
    wait_until(lambda: any(text in group.read_log("y") for text in ["still asking", "Joined run"]),
               "y has met x")
    group.processes["a"].send_signal(signal.SIGCONT)
    for name in "xy":
        group.wait_for_step(name, step + 1, run_count=2)


def test_a_restart_tolerates_a_join_address_of_another_run(group):
    start_pair(group, "ab")
    group.wait_for_step("a", 3)
    group.kill("a", "b")
    group.start_worker("x", 0, "", "--set=training.seed=77")
    group.wait_for_log("x", "Joined run")
    (group.run.directory / "a.log").unlink()
    group.start_worker("a", 0, "bx")
    group.wait_for_log("a", "Joined run")
    group.start_worker("b", 1, "a")
    group.wait_for_step("b", len(group.read_commits("b")) + 5)
