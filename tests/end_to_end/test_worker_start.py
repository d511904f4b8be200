"""What a starting worker may do to a run, given its directory and the workers that it reaches."""

import json
import pathlib
import shutil
import signal
import socket
import subprocess

import pytest
from fork_helpers import (ALL_SNAPSHOTS, WorkerGroup, format_overrides, read_runs, train,
                          train_commits)
from launched_run import (ENDLESS_RUN, FIXED_STAGES, REPOSITORY, check_success, generate_tokens,
                          run_farpipe, wait_until, write_shard)
from run_layout import has_fork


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

    def list_alerts(self, name):
        status = json.loads(self.query("status", name, "--json").stdout or "{}")
        return [(alert["kind"], alert["severity"]) for alert in status.get("alerts", [])]

    def wait_for_log(self, name, text):
        wait_until(lambda: text in self.read_log(name), f"{name} prints {text!r}")


@pytest.fixture
def group(run):
    workers = FixedAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})
    yield workers
    for reserved_socket in workers.sockets.values():
        reserved_socket.close()


def start_pipeline(group, names, *arguments):
    for stage, name in enumerate(names):
        group.start_worker(name, stage, names, *arguments)


def test_a_fork_of_copied_directories_does_not_reach_the_original(group):
    start_pipeline(group, "ab")
    group.wait_for_step("a", 6)
    wait_until(lambda: group.get_address("b").encode()
               in (group.get_directory("a") / "metadata").read_bytes(), "a stores b's address")
    group.kill("a", "b")
    for name, copy_name in zip("ab", "xy"):
        shutil.copytree(group.get_directory(name), group.get_directory(copy_name))
    start_pipeline(group, "ab")
    group.wait_for_step("a", len(group.read_commits("a")) + 5)
    start_pipeline(group, "xy", "--fork-at=5", "--set=optimizer.learning_rate=0.001")
    group.wait_for_step("y", 300, run_count=2)
    assert not any(has_fork(group.get_directory(name)) for name in "ab")


def test_a_forked_worker_waits_for_its_data(run, group):
    start_pipeline(group, "ab")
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
    start_pipeline(group, "ab")
    group.wait_for_step("b", 12)
    group.kill("a", "b")
    start_pipeline(group, "ab", *FORK_OPTIONS)
    group.wait_for_step("a", 12, run_count=2)
    group.edit_config({"optimizer.learning_rate": 0.0011})
    live_step = group.fork("a", {}, run.config_path)
    group.wait_for_step("a", live_step + 5, run_count=3)
    assert list_fork_steps(group, "a") == [5, live_step]
    group.start_worker("c", 0, "ab", *FORK_OPTIONS)
    group.wait_for_step("c", live_step + 5, run_count=3)
    group.kill("a", "c")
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
    start_pipeline(group, "ab")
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
    start_pipeline(group, "ab", *options)
    for name in "abc":
        group.wait_for_step(name, step + 2, run_count=3)
        assert list_fork_steps(group, name) == [live_step, step]


def test_new_workers_ask_every_join_address_before_they_start_a_run(run, group):
    start_pipeline(group, "ab")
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
    start_pipeline(group, "ab")
    group.wait_for_step("a", 3)
    group.kill("a", "b")
    group.start_worker("x", 0, "", "--set=training.seed=77")
    group.wait_for_log("x", "Joined run")
    (group.run.directory / "a.log").unlink()
    group.start_worker("a", 0, "bx")
    group.wait_for_log("a", "Joined run")
    group.start_worker("b", 1, "a")
    group.wait_for_step("b", len(group.read_commits("b")) + 5)


def test_both_sides_report_a_rival_fork(group):
    start_pipeline(group, "ab")
    group.wait_for_step("b", 6)
    group.kill("a", "b")
    for name, copy_name in zip("ab", "xy"):
        shutil.copytree(group.get_directory(name), group.get_directory(copy_name))
    for names, rate in [("ab", 0.001), ("xy", 0.003)]:
        start_pipeline(group, names, "--fork-at=5", f"--set=optimizer.learning_rate={rate}")
    for name in "by":
        group.wait_for_step(name, 7, run_count=2)
    group.kill("y")
    group.start_worker("y", 1, "xa")
    for name in "ay":
        wait_until(lambda: ("rival_run", "error") in group.list_alerts(name),
                   f"{name} reports the split")


@pytest.mark.parametrize("has_other_data", [True, False])
def test_a_later_stage_lets_stage_0_compare_the_data_of_a_fork(run, group, has_other_data):
    group.edit_config({"training.steps": 5})
    options = ["--fork-at=5", "--set=training.steps=7"]
    for arguments in [[], options]:
        start_pipeline(group, "ab", *arguments)
        assert group.wait_for_exit() == [0, 0]
    (run.directory / "b.log").unlink()
    options.append(f'--set=data.train=["{run.directory}/other.bin"]')
    group.start_worker("b", 1, "a", *options)
    group.wait_for_log("b", "cannot connect")
    assert "Asking the other workers" in group.read_log("b")
    write_shard(run.directory / "other.bin", generate_tokens(20000, seed=1 + 2 * has_other_data))
    group.start_worker("a", 0, "b", *options)
    assert group.wait_for_exit() == [0, 0]
    assert list_fork_steps(group, "b") == [5] * (1 + has_other_data)
    assert group.read_commits("a") == group.read_commits("b")


def test_a_new_worker_of_stage_0_extends_a_finished_run(run, group):
    group.edit_config({"training.steps": 5})
    start_pipeline(group, "ab")
    assert group.wait_for_exit() == [0, 0]
    for path in group.get_directory("a").glob("runs/*/checkpoints/*"):
        shutil.copy(path, group.get_directory("b") / "checkpoints")
    shutil.rmtree(group.get_directory("a"))
    start_pipeline(group, "ab", "--fork-at=5", "--set=training.steps=7")
    assert group.wait_for_exit() == [0, 0]
    train_commits(run)
    assert group.read_commits("a") == train_commits(run, "train", 5, {"training.steps": 7})


def test_a_weak_secret_starts_no_run_but_continues_one(run, group):
    secret_path = run.directory / "secret"
    strong_secret = secret_path.read_text()
    secret_path.write_text("a" * 20)
    group.start_worker("x", 0, "")
    assert group.wait_for_exit() == [1]
    secret_path.write_text("short")
    start_pipeline(group, "ab")
    assert group.wait_for_exit() == [1, 1]
    for name in "xab":
        assert "error: the secret has fewer than 16" in group.read_log(name)
        assert not group.get_directory(name).exists()
    secret_path.write_text(strong_secret)
    start_pipeline(group, "ab")
    group.wait_for_step("b", 3)
    group.kill("a", "b")
    secret_path.write_text("short")
    start_pipeline(group, "ab")
    group.wait_for_step("b", len(group.read_commits("b")) + 5)
    group.start_worker("c", 1, "ab")
    group.wait_for_step("c", len(group.read_commits("b")) + 5)


def test_one_join_name_with_the_address_of_each_worker_connects_them(run, group):
    library_path = run.directory / "multiple_addresses.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path,
                    pathlib.Path(__file__).with_name("multiple_addresses.c")], check=True)
    port = group.get_address("a").split(":")[1]
    for stage, name in enumerate("ab"):
        host = f"127.0.0.{2 + stage}"
        run.start_worker(name, stage, "--listen", f"{host}:{port}", "--monitor", "off",
                         join=[f"workers:{port}"], secret_path=run.directory / "secret",
                         environment={"LD_PRELOAD": str(library_path), "OWN_HOST": host})
    group.wait_for_step("b", 3)


def write_other_data(run):
    """Returns the setting that selects it."""
    write_shard(run.directory / "other.bin", generate_tokens(10000, seed=3))
    return {"data.train": [f"{run.directory}/other.bin"]}


def test_a_fork_with_inherited_data_takes_or_refuses_each_override(run):
    run.configure([], {**ALL_SNAPSHOTS, "training.steps": 5})
    train_commits(run)
    train_commits(run, "train", 5, {"training.steps": 7, **write_other_data(run)})
    result = train(run, "train", 7, {"training.steps": 9, "training.int8_version": 1})
    assert result.returncode == 1 and "int8_version must be 2" in result.stderr
    for _ in range(2):
        train_commits(run, "train", 7, {"training.steps": 9, "training.validation_microbatches": 4})
    runs = read_runs(run.directory / "train")
    assert len(runs) == 3 and "training.validation_microbatches = 4" in runs[-1]["definition"]


def test_a_replay_without_data_returns_to_the_fork(run, group):
    """Workers x and y have the fork's history and the old data, but no checkpoint."""
    group.edit_config({"runtime.replay_delay_ms": 500})
    start_pipeline(group, "ab")
    group.wait_for_step("b", 300)
    origin = group.fork("a", write_other_data(run), run.config_path)
    group.wait_for_step("b", origin + 2, run_count=2)
    group.kill("a", "b")
    (run.directory / "train.bin").rename(run.directory / "old.bin")
    for name in "xy":
        group.get_directory(name).mkdir()
        shutil.copy(group.get_directory("a") / "forks.json",
                    group.get_directory(name) / "forks.pending.json")
    start_pipeline(group, "xy", f'--set=data.train=["{run.directory}/old.bin"]')
    group.wait_for_log("x", "replaying run")
    group.kill("y")
    group.start_worker("a", 0, "xb")
    group.wait_for_log("a", "waiting for its data: ")
    group.kill("x")
    group.start_worker("b", 1, "a")
    group.wait_for_step("b", len(group.read_commits("a")) + 5, run_count=2)
    assert "returning to the fork" in group.read_log("b")


def test_a_fork_asks_running_workers_that_it_does_not_join(group):
    """Worker d has a's directory, and knows only b. Worker c never learns its address."""
    group.edit_config({"model.layers_per_stage": [1, 1, 1]})
    start_pipeline(group, "abc")
    group.wait_for_step("a", 7)
    group.kill("a")
    group.get_directory("a").rename(group.get_directory("d"))
    group.start_worker("d", 0, "b", *FORK_OPTIONS)
    group.wait_for_step("c", 7, run_count=2)


def prepare_corpus(run, name, vocab_size):
    """Returns the data settings."""
    check_success(run_farpipe("prepare", REPOSITORY / "LICENSE", "--vocab-size", vocab_size,
                              "--output", run.directory / name, "--validation-fraction=0.1"))
    return {"data.train": [f"{run.directory}/{name}/train_*.bin"], "data.validation": []}


def test_workers_without_a_stage_refuse_the_data_of_another_tokenizer(run):
    """Only worker b has recorded the run's tokenizer, and it does not check the data."""
    group = WorkerGroup(run, {**ENDLESS_RUN, **ALL_SNAPSHOTS, "model.vocab_size": 320,
                              **prepare_corpus(run, "corpus", 300)})
    other_data = format_overrides(prepare_corpus(run, "other_corpus", 310))
    group.start("b", None)
    group.wait_for_step("b", 7)
    group.kill("b")
    shutil.copytree(group.get_directory("b"), group.get_directory("a"))
    shutil.rmtree(run.directory / "corpus")
    shutil.rmtree(group.get_directory("a") / "tokenizer")
    group.start("b", 1)
    group.start("a", None, "--fork-at=5", *other_data)
    assert group.wait_for_exit("a") == [1]
    assert "another tokenizer" in (run.directory / "a.log").read_text()
    group.start("a", None)
    result = group.query("fork", "a", "--fork-at=5", *other_data)
    assert result.returncode == 1 and "another tokenizer" in result.stderr
    assert not list(run.output_directory.glob("workers/*/forks*"))


def test_a_fork_is_refused_if_its_stages_no_longer_fit(run):
    group = WorkerGroup(run, ENDLESS_RUN)
    group.start("a", None, "--memory-mib=16")
    group.wait_for_step("a", 3)
    result = group.query("fork", "a", "--set=training.microbatch_size=512")
    assert result.returncode == 1 and "room for only 1 of the 2 stages" in result.stderr
    group.wait_for_step("a", group.fork("a", {"training.microbatches": 4}) + 2, run_count=2)


def test_the_first_worker_without_a_stage_restarts_without_the_data(run):
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES})
    group.start("a", None)
    group.wait_for_step("a", 3)
    group.wait_for_step("a", group.fork("a", {"training.microbatches": 4}) + 2, run_count=2)
    group.kill("a")
    group.start("a", None, '--set=data.train=["/nonexistent/train.bin"]')
    group.start("b", 0)
    group.wait_for_step("a", len(group.read_commits("a")) + 5, run_count=2)
