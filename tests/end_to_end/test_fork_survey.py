"""Which workers must answer before a --fork-at is carried out, and whose options count as new."""

import shutil

from fork_helpers import ALL_SNAPSHOTS, WorkerGroup, read_runs
from known_bugs import expect_failure
from launched_run import ENDLESS_RUN, FIXED_STAGES, check_success, wait_until
from test_fork_options import create_data_options
from test_later_starts import copy_shards, read_log
from test_successive_forks import StaticAddressGroup

FORK_OPTIONS = ["--fork-at", 5, "--set=training.steps=2000000"]


def start_workers(group, stages, *arguments):
    for name, stage in stages.items():
        group.start(name, stage, *arguments)


def wait_for_roster(group, name, peers):
    path = group.get_directory(name) / "metadata"
    # A roster entry is the name, with its MessagePack header, and then the stage.
    wait_until(lambda: path.exists() and all(
        any(b"\xa1" + peer.encode() + bytes([stage]) in path.read_bytes() for stage in range(2))
        for peer in peers), f"{name} has stored its roster")


def assert_fork_waits(group, name, missing_names):
    wait_until(lambda: "Switching to a fork" in group.read_log(name)
               or "more of the workers" in group.read_log(name), "the survey ends")
    assert f"waiting for more of the workers {missing_names}," in group.read_log(name)


def test_empty_worker_does_not_confirm_a_stale_history(run):
    group = StaticAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})
    start_workers(group, {"a": 0, "b": 1})
    group.wait_for_step("a", 12)
    group.start("c", 0)
    group.wait_for_step("c", len(group.read_commits("a")) + 20)
    wait_for_roster(group, "a", "bc")
    group.kill("a")
    # Worker a then has every stage of the step, as a mirror does.
    for path in group.get_directory("b").glob("runs/*/checkpoints/step000000005-*"):
        shutil.copy(path, group.get_directory("a") / "checkpoints")
    group.fork("b", {"optimizer.learning_rate": 0.001})
    group.stop_workers("b")
    start_workers(group, {"a": 0, "d": 1}, *FORK_OPTIONS)
    assert_fork_waits(group, "a", "b, c")
    start_workers(group, {"b": 1, "c": 0}, *FORK_OPTIONS)
    for name in "abcd":
        group.wait_for_step(name, 7, run_count=3)


def test_fork_command_ends_the_wait_for_a_retired_worker(run):
    group = StaticAddressGroup(run, {**ENDLESS_RUN, **ALL_SNAPSHOTS})
    start_workers(group, {"a": None, "b": None})
    group.wait_for_step("a", 12)
    wait_for_roster(group, "a", "b")
    group.stop_workers("a")
    group.start("a", None, *FORK_OPTIONS)
    assert_fork_waits(group, "a", "b")
    check_success(group.query("fork", "a", *FORK_OPTIONS))
    group.wait_for_step("a", 7, run_count=2)
    group.stop_workers("a")
    group.start("a", None, *FORK_OPTIONS)
    group.wait_for_step("a", len(group.read_commits("a")) + 5, run_count=2)


def test_stale_worker_does_not_ignore_new_data_options(run):
    group = StaticAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})
    stages = {"b": 1, "a": 0}
    start_workers(group, stages)
    group.wait_for_step("a", 15)
    group.stop_workers("a")
    shutil.copytree(group.get_directory("a"), group.get_directory("c"))
    start_workers(group, stages, *create_data_options(run, 3))
    group.wait_for_step("b", 20, run_count=2)
    group.stop_workers("a")
    last_step = len(group.read_commits("b"))
    start_workers(group, {"b": 1, "c": 0}, *create_data_options(run, 4))
    directory = group.get_directory("b")
    wait_until(lambda: len(read_runs(directory)) == 3
               or len(group.read_commits("b")) > last_step + 10, "training continues")
    assert "train4.bin" in str(read_runs(directory)[-1]["data_overrides"])


def test_empty_worker_does_not_ignore_new_data_options_if_its_peer_is_running(run):
    group = StaticAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})
    stages = {"b": 1, "a": 0}
    start_workers(group, stages)
    group.wait_for_step("a", 15)
    group.stop_workers("a")
    start_workers(group, stages, *create_data_options(run, 3))
    group.wait_for_step("b", 12, run_count=2)
    group.start("c", 0, *create_data_options(run, 4))
    wait_until(lambda: group.processes["c"].poll() is not None
               or "Joined run" in read_log(run, "c"), "c exits or joins")
    data_overrides = str(read_runs(group.get_directory("b"))[-1]["data_overrides"])
    with expect_failure("F82"):
        assert group.processes["c"].poll() == 1 or "train4.bin" in data_overrides, (
            "c has joined the earlier fork, without its data.train")


def test_restart_of_a_refused_joiner_does_not_roll_back(run):
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, "optimizer.learning_rate": 0.01})
    data_option = copy_shards(run, "a", 2)
    group.start("a", 0, data_option, "--set=training.steps=5")
    group.start("b", 1, "--set=training.steps=5")
    assert group.wait_for_exit() == [0, 0]
    group.start("b", 1, *FORK_OPTIONS)
    group.start("a", 0, data_option, *FORK_OPTIONS)
    group.wait_for_step("b", 20, run_count=2)
    run.config_path.write_text(run.config_path.read_text().replace("= 0.01\n", "= 0.002\n"))
    for _ in range(2):
        group.start("c", 0, copy_shards(run, "c", 1), *FORK_OPTIONS, is_refused=True)
        wait_until(lambda: group.processes["c"].poll() is not None
                   or "Switching to a fork" in read_log(run, "c"), "c exits or forks")
        assert group.processes["c"].poll() == 1
    assert len(read_runs(group.get_directory("b"))) == 2


def test_all_workers_resume_with_moved_data_after_two_forks(run):
    group = StaticAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})
    stages = {"b": 1, "a": 0}
    for run_count, options in enumerate(
            [[], FORK_OPTIONS, ["--fork-at", 10, "--set=optimizer.learning_rate=0.001"]], start=1):
        start_workers(group, stages, *options)
        group.wait_for_step("b", 12, run_count)
        group.stop_workers("a")
    last_step = len(group.read_commits("b"))
    path = (run.directory / "train.bin").rename(run.directory / "moved.bin")
    start_workers(group, stages, *FORK_OPTIONS, f"--set=data.train={path}")
    wait_until(lambda: len(group.read_commits("b")) > last_step + 2, "training continues")
    assert len(read_runs(group.get_directory("b"))) == 3
