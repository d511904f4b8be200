"""What a fork changes and keeps, the checks before it, and how it is undone."""

import json
import os
import re
import resource
import signal

import pytest
from fork_helpers import (ALL_SNAPSHOTS, WorkerGroup, fork_directory, format_overrides,
                          read_commits, read_runs, run_printed_fork, train, train_commits)
from launched_run import (ENDLESS_RUN, FIXED_STAGES, TIMEOUT_SECONDS, check_success, create_worker,
                          generate_tokens, read_tree, run_farpipe, wait_until, write_shard)
from run_layout import list_checkpoint_paths, read_history
from worker_cluster import FixedAddressGroup

LOW_RATE = "optimizer.learning_rate = 0.002"
# The activations of this fork take more than 2 GiB in stage 1.
HUGE_BATCH = {"training.microbatch_size": 65536}
WIDE_MODEL = {"model.intermediate_size": 512, "model.layers_per_stage": [0, 4]}


def limit_memory():
    resource.setrlimit(resource.RLIMIT_DATA, (2 << 30, 2 << 30))


def read_definition(directory):
    return read_runs(directory)[-1]["definition"]


def test_each_source_reads_on_from_its_own_position(run, monkeypatch):
    """Without updates, the loss of a step of one sequence identifies its window."""
    monkeypatch.chdir(run.directory)
    for seed, (name, window_count) in enumerate({"a.bin": 20, "b.bin": 20, "c.bin": 10}.items()):
        write_shard(run.directory / name, generate_tokens(window_count * 16 + 1, seed + 10))
    run.configure([], {"optimizer.learning_rate": 0, "compression.ratio": 1,
                       "training.microbatches": 1, "training.steps": 20,
                       "data.train": ["a.bin", "b.bin"], "data.train_weights": [3, 1]})
    train_commits(run)
    train_commits(run, "train", 20, {"training.steps": 30, "data.train": ["b.bin"],
                                     "data.train_weights": []})
    (run.directory / "b.bin").rename(run.directory / "renamed.bin")
    commits = train_commits(run, "train", 30, {
        "training.steps": 50, "data.train": ["c.bin", "a.bin", "renamed.bin"],
        "data.train_weights": [2, 1, 1]})
    assert len({commit["loss"] for commit in commits}) == 50


def test_an_extension_keeps_what_earlier_forks_changed(run):
    write_shard(run.directory / "other.bin", generate_tokens(10000, seed=3))
    run.configure([], {"training.steps": 6, "optimizer.learning_rate": 0.02})
    output = run.directory / "train"
    train_commits(run)
    train_commits(run, "train", 6, {"training.steps": 8, "optimizer.learning_rate": 0.002,
                                    "data.train": [str(run.directory / "other.bin")]})
    result = fork_directory(output, 8, {"training.steps": 10}, [run.config_path])
    assert "CONFIG has optimizer.learning_rate = 0.02, which an earlier fork" in result.stderr
    assert "CONFIG names data that an earlier fork has replaced" in result.stderr
    for settings in [{}, {"training.steps": 10}]:  # Both resume it.
        assert len(train_commits(run, settings=settings)) == 10
    runs = read_runs(output)
    assert len(runs) == 3 and runs[2]["data_digest"] == runs[1]["data_digest"]
    assert LOW_RATE in read_definition(output)
    assert "other.bin" in (output / "resolved_config.toml").read_text()
    train_commits(run, "train", 10, {"training.steps": 12, "optimizer.learning_rate": 0.02})
    assert "optimizer.learning_rate = 0.02" in read_definition(output)


def test_workers_keep_a_live_fork_although_an_option_has_the_earlier_value(run):
    group = FixedAddressGroup(run, {**ENDLESS_RUN, **ALL_SNAPSHOTS,
                                    "optimizer.learning_rate": 0.02})
    stages, option = {"a": 0, "b": 1}, "--set=optimizer.beta1=0.8"
    group.start_workers(stages, option)
    group.wait_for_step("a", 6)
    group.fork("a", {"optimizer.learning_rate": 0.002, "optimizer.beta1": 0.7,
                     "training.steps": 10}, "--fork-at=5")
    assert group.wait_for_exit() == [0, 0]
    for settings, beta1 in [({"training.steps": 12}, 0.7),
                            ({"training.steps": 14, "optimizer.beta1": 0.8}, 0.8)]:
        group.fork_paused(stages, settings, join=stages)
        group.start_workers(stages, option, join=stages)
        assert group.wait_for_exit() == [0, 0]
        assert {LOW_RATE, f"optimizer.beta1 = {beta1}"} <= set(
            read_definition(group.get_directory("b")))
        assert len(group.read_commits("b")) == settings["training.steps"]


def test_the_original_commands_resume_a_fork_of_stopped_workers(run):
    """The second worker has neither a stage nor the data."""
    write_shard(run.directory / "other.bin", generate_tokens(10000, seed=3))
    group = FixedAddressGroup(run, {"training.steps": 5, "data.train": ["train.bin", "other.bin"],
                                    "data.train_weights": [3, 1]}, names="ab")

    def start_workers(*arguments):
        group.start("a", None, *arguments)
        group.start("b", None, '--set=data.train=["/nonexistent/train.bin"]', *arguments)

    start_workers()
    assert group.wait_for_exit() == [0, 0]
    start_workers("--paused")
    group.wait_for_pause("ab")
    group.fork("a", {**ENDLESS_RUN, "data.train_weights": [1, 3]}, run.config_path)
    group.stop_workers("a")
    for _ in range(2):
        start_workers()
        group.wait_for_step("b", len(group.read_commits("a")) + 5, run_count=2)
        group.kill("a", "b")


def test_the_advice_after_a_divergence_undoes_the_bad_fork(run):
    run.configure([], {"training.steps": 6})
    train_commits(run)
    train_commits(run, "train", 6, {"training.steps": 20, "optimizer.learning_rate": 0.002})
    good = read_definition(run.directory / "train")
    result = train(run, "train", 20, {"training.steps": 25, "optimizer.learning_rate": 1e20,
                                      "optimizer.clip_norm": 0})
    run_printed_fork(result.stderr)
    assert len(train_commits(run)) == 25
    changes = set(read_definition(run.directory / "train")) - set(good)
    assert {line for line in changes if not line.startswith("fork_")} == {
        "training.steps = 25", "optimizer.learning_rate = 0.001"}


@pytest.mark.parametrize("command", ["train", "launch"])
def test_a_dry_run_changes_nothing(run, command):
    run.configure([create_worker("old", -1)], {"training.steps": 5})
    arguments = [command, run.config_path, "--output", run.output_directory, "--threads", 1]
    check_success(run_farpipe(*arguments))
    files = read_tree(run.output_directory)
    result = fork_directory(run.output_directory, 5, {"training.steps": 8}, ["--dry-run"])
    assert "at step 5, with training.steps = 8." in result.stdout
    assert read_tree(run.output_directory) == files
    fork_directory(run.output_directory, 5, {"training.steps": 8})
    files = read_tree(run.output_directory)
    result = check_success(run_farpipe(*arguments, "--dry-run"))
    assert "at step 5, with training.steps = 8." in result.stdout
    if command == "launch":
        result = run_farpipe(*arguments, '--set=cluster.workers=[{name="new"}]')
        assert result.returncode == 1 and "no worker of cluster.workers holds" in result.stderr
    assert read_tree(run.output_directory) == files


def test_workers_check_a_fork_before_any_of_them_switches(run, monkeypatch):
    group = WorkerGroup(run, {**ENDLESS_RUN, **WIDE_MODEL})
    group.start("a", 0)
    group.start("b", 1, limit=limit_memory)
    group.wait_for_step("b", 3)
    # This path is another file in each process.
    write_shard(run.directory / "other.bin", generate_tokens(10000, seed=3))
    monkeypatch.chdir(run.directory)
    for settings, message in [
            (HUGE_BATCH, "worker b: stage 1 needs at least"),
            ({"data.train": ["/proc/self/cwd/other.bin"]}, "worker a: .*other.bin"),
            ({"training.sequence_length": 4096}, "worker a: data.validation has 2000 tokens")]:
        result = group.query("fork", "a", *format_overrides(settings))
        assert result.returncode == 1 and re.search(message, result.stderr), result.stderr
    result = check_success(group.query("fork", "a", "--set=training.microbatches=2", "--dry-run"))
    assert "2 workers can run it" in result.stdout
    group.wait_for_step("b", len(group.read_commits("a")) + 3)
    assert [len(read_history(group.get_directory(name))) for name in "ab"] == [1, 1]


def test_a_later_fork_frees_a_worker_that_cannot_run_an_earlier_one(run):
    group = WorkerGroup(run, {**FIXED_STAGES, **WIDE_MODEL, "training.steps": 3})
    group.start("a", 0)
    group.start("b", 1)
    assert group.wait_for_exit() == [0, 0]
    group.start("a", 0, "--paused")
    wait_until(lambda: group.query(
        "fork", "a", "--fork-at=3", "--force", "--set=training.steps=5",
        "--set=training.microbatch_size=16384").returncode == 0, "a has forked alone")
    group.kill("a")
    group.start("a", 0)
    group.start("b", 1, limit=limit_memory)
    log_path = run.directory / "b.log"
    wait_until(lambda: "waiting for a fork that it can run" in log_path.read_text(),
               "b has found that it cannot run the fork")
    addresses = [(group.get_directory(name) / "address").read_text().strip() for name in "ab"]
    check_success(run_farpipe("fork", ",".join(addresses), *group.secret_option,
                              "--set=training.microbatch_size=1"))
    assert group.wait_for_exit() == [0, 0]
    assert len(group.read_commits("b")) == 5


NO_CHECKPOINTS = {**ENDLESS_RUN, "checkpoint.commit_every": 1000,
                  "checkpoint.snapshot_every": 100000}


def wait_for_uncommitted_loss(path, step):
    """Returns the loss in the log at `path`."""
    pattern = rf"step {step}/\d+  loss ([\d.]+).*\(not saved yet\)"
    return float(wait_until(lambda: re.search(pattern, path.read_text()), "the loss is shown")[1])


def check_stopped_commits(run, commits, loss):
    assert commits[7]["loss"] == pytest.approx(loss, abs=1e-4)
    run.configure([], {**run.settings, "checkpoint.commit_every": 1})
    assert commits == run.compute_reference_commits(len(commits))


def test_stop_saves_the_steps_since_the_last_checkpoint(run):
    group = WorkerGroup(run, NO_CHECKPOINTS)
    for stage, name in enumerate("ab"):
        group.start(name, stage)
    loss = wait_for_uncommitted_loss(run.directory / "a.log", 8)
    status = json.loads(group.query("status", "a", "--json").stdout)
    assert status["last_computed"]["step"] >= 8
    check_success(group.query("stop", "a"))
    assert group.wait_for_exit() == [3, 3]
    step = len(group.read_commits("a"))
    assert step >= status["last_computed"]["step"]

    assert all(list_checkpoint_paths(group.get_directory(name), step) for name in "ab")

    for stage, name in enumerate("ab"):
        group.start(name, stage)
    wait_until(lambda: run.read_events("a", "update")[-1]["step"] > step + 5, "the run continues")
    group.kill("b")
    check_success(group.query("stop", "a"))  # It does not wait for a commit that cannot come.
    check_stopped_commits(run, group.read_commits("a"), loss)


def test_an_interrupt_of_train_saves_its_last_step(run):
    run.configure([], NO_CHECKPOINTS)
    output = run.directory / "interrupted"
    process = run.start_process(["train", run.config_path, "--output", output, "--threads", 1],
                                run.log_path)
    loss = wait_for_uncommitted_loss(run.log_path, 8)
    os.kill(process.pid, signal.SIGINT)
    assert process.wait(TIMEOUT_SECONDS) == -signal.SIGINT
    commits = read_commits(output)
    assert list_checkpoint_paths(output, len(commits))
    check_stopped_commits(run, commits, loss)


@pytest.mark.parametrize("update_delay", [0, 1])
@pytest.mark.parametrize("precision, new_precision", [("int8", "bf16"), ("bf16", "int8")])
def test_fork_to_another_precision_replays_from_its_first_step(run, update_delay, precision,
                                                               new_precision):
    run.configure([], {"training.steps": 5, "training.update_delay": update_delay,
                       "training.precision": precision, "compression.quantizer": "transform",
                       "compression.standard_model": False, "compression.weighted_axes": True,
                       "checkpoint.keep_last": 10})
    command = ["train", run.config_path, "--output", run.directory / "output"]
    check_success(run_farpipe(*command))
    fork_directory(run.directory / "output", 5,
                   {"training.steps": 9, "training.precision": new_precision})
    check_success(run_farpipe(*command))
    paths = [path for step in (7, 8, 9)
             for path in list_checkpoint_paths(run.directory / "output", step)]
    assert paths
    for path in paths:
        path.unlink()
    check_success(run_farpipe(*command))
    assert all(path.exists() for path in paths)  # A file's name has its digest.


@pytest.mark.parametrize("changes, is_sampled", [
    ({"optimizer.learning_rate": 0.002}, True),
    ({"optimizer.name": "adamw", "optimizer.learning_rate": 0.002}, False),
    ({"training.precision": "bf16"}, False),
    ({"training.precision": "bf16", "training.backward": "sampled"}, True)], ids=str)
def test_fork_to_adamw_or_bf16_selects_the_exact_backward_pass(run, changes, is_sampled):
    run.configure([], {"training.steps": 6, "training.backward": "sampled", **ALL_SNAPSHOTS})
    train_commits(run)
    assert len(train_commits(run, "train", 5, changes)) == 6
    definition = read_definition(run.directory / "train")
    assert ('training.backward = "sampled"' in definition) == is_sampled
