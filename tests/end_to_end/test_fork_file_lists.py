"""A data fork reads the files of its base run's list, and records its own list with itself."""

import shutil

import pytest
from fork_helpers import fork_directory, format_overrides, read_commits, train
from known_bugs import expect_failure
from launched_run import (ENDLESS_RUN, FIXED_STAGES, check_success, create_workers, generate_tokens,
                          run_farpipe, write_shard)
from test_fork_data import STAGES, select_sources
from worker_cluster import FixedAddressGroup


class TrainedDirectory:
    """A `train` with one file of each source, which computes two steps after each fork."""

    def __init__(self, run, settings):
        self.run = run
        self.step = 2
        self.add_files("web_0", "code_0")
        run.configure([], {"model.layers_per_stage": [1], "training.steps": self.step, **settings})
        check_success(train(run))

    def add_files(self, *names):
        for name in names:
            write_shard(self.run.directory / f"{name}.bin", generate_tokens(3000, name))

    def fork(self, settings, fork_step=None, arguments=()):
        """Returns the lines on the sources of the fork."""
        self.step = (fork_step or self.step) + 2
        result = fork_directory(self.run.directory / "train", fork_step,
                                {"training.steps": self.step, **settings}, arguments)
        check_success(train(self.run))
        text = result.stdout.partition("Data of the fork:\n")[2].replace("/proc/self/cwd/", "")
        return [line.strip() for line in text.splitlines() if line.startswith("  weight")]


@pytest.fixture(autouse=True)
def enter_run_directory(run, monkeypatch):
    monkeypatch.chdir(run.directory)


def test_new_weights_keep_the_files_that_an_earlier_fork_added(run):
    directory = TrainedDirectory(run, select_sources("web"))
    directory.add_files("web_1", "web_2")
    directory.fork(select_sources("web", "code"))
    directory.add_files("web_3")
    assert directory.fork({"data.train_weights": [9, 1]}) == [
        "weight 0.9: web_*.bin (3 files)", "weight 0.1: code_*.bin (1 file)"]


def test_removed_weights_keep_the_files_that_an_earlier_fork_added(run):
    directory = TrainedDirectory(run, select_sources("web", "code"))
    directory.add_files("code_1")
    directory.fork({**select_sources("web", "code"), "data.train_weights": [1, 1]})
    assert directory.fork({"data.train_weights": []}) == [
        "weight 1: web_*.bin, code_*.bin (3 files)"]


@pytest.mark.parametrize("base_weights", [[], [0, 1]])
def test_new_weights_do_not_restore_the_file_of_an_abandoned_run(run, base_weights):
    directory = TrainedDirectory(run, select_sources("web", "code"))
    directory.add_files("web_1")
    directory.fork({**select_sources("web", "code"), "data.train_weights": [1, 1]})
    directory.fork({}, 2, ["--parent-data"])
    directory.fork({"data.train_weights": base_weights})
    assert directory.fork({"data.train_weights": [9, 1]}) == [
        "weight 0.9: web_*.bin (1 file)", "weight 0.1: code_*.bin (1 file)"]


def test_a_fork_records_that_a_single_source_has_no_weight(run):
    directory = TrainedDirectory(run, {**select_sources("web"), "data.train_weights": [1]})
    directory.fork({"data.train_weights": []})
    assert directory.fork(select_sources("web", "code")) == [
        "weight 1: web_*.bin, code_*.bin (2 files)"]


def test_a_fork_records_a_replaced_pattern_that_has_weight_0(run):
    directory = TrainedDirectory(
        run, {**select_sources("web", "code"), "data.train_weights": [1, 0]})
    directory.add_files("math_0")
    directory.fork({"data.train": select_sources("web", "math")["data.train"]})
    assert directory.fork({"data.train_weights": [3, 1]}) == [
        "weight 0.75: web_*.bin (1 file)", "weight 0.25: math_*.bin (1 file)"]


def test_a_fork_records_a_pattern_with_weight_0_that_its_configuration_replaces(run):
    settings = {"data.train_weights": [1, 0]}
    directory = TrainedDirectory(run, {**select_sources("web", "code"), **settings})
    directory.add_files("math_0")
    run.configure([], {"model.layers_per_stage": [1], "training.steps": 4,
                       **select_sources("web", "math"), **settings})
    directory.fork({}, arguments=[run.config_path])
    assert directory.fork({"data.train_weights": [3, 1]})[1].endswith("math_*.bin (1 file)")


def test_a_second_fork_that_only_corrects_a_pattern_with_weight_0_is_refused(run):
    directory = TrainedDirectory(
        run, {**select_sources("web", "code"), "data.train_weights": [1, 0]})
    directory.add_files("math_0", "news_0")
    fork_directory(run.directory / "train", None,
                   {"training.steps": 4, "data.train": select_sources("web", "news")["data.train"]})
    settings = {"training.steps": 4, "data.train": select_sources("web", "math")["data.train"]}
    result = run_farpipe("fork", run.directory / "train", *format_overrides(settings))
    assert result.returncode == 1 and "a weight of 0" in result.stderr


def test_a_fork_records_regrouped_patterns(run):
    for name in ("part_0", "part_1", "part_2"):
        write_shard(run.directory / f"{name}.bin", generate_tokens(3000, name))
    directory = TrainedDirectory(run, {"data.train": ["part_[01].bin", "part_2.bin"]})
    directory.fork({"data.train": ["part_0.bin", "part_[12].bin"]})
    sources = directory.fork({"data.train_weights": [3, 1]})
    assert len(sources) == 2
    with expect_failure("F619"):
        assert sources[0].endswith("part_0.bin (1 file)")


def test_a_paused_start_without_the_weights_does_not_replace_them(run):
    for name in ("web_0", "code_0"):
        write_shard(run.directory / f"{name}.bin", generate_tokens(3000, name))
    group = FixedAddressGroup(
        run, {**ENDLESS_RUN, **FIXED_STAGES, **select_sources("web", "code")}, STAGES)
    group.start_workers(STAGES, "--set=data.train_weights=[1, 0]")
    for name in STAGES:
        group.wait_for_step(name, 2)
    group.stop_workers("a")
    group.start_paused(STAGES)
    write_shard(run.directory / "web_1.bin", generate_tokens(3000, 11))
    result = check_success(group.query("fork", "b", '--set=data.train=["web_*.bin", "code_*.bin"]',
                                       '--set=data.validation=["val.bin"]'))
    sources = result.stdout.partition("Data of the fork:\n")[2]
    assert "(2 files)" in sources and "(3 files)" not in sources, result.stdout


def test_a_fork_takes_no_weights_from_a_worker_that_reads_no_data(run):
    for name in ("web_0", "code_0"):
        write_shard(run.directory / f"{name}.bin", generate_tokens(3000, name))
    group = FixedAddressGroup(
        run, {**ENDLESS_RUN, **FIXED_STAGES, **select_sources("web", "code")}, "ab")
    group.start("b", 0, "--set=data.train_weights=[1, 0]")
    group.start("a", 1)
    group.wait_for_step("a", 2)
    write_shard(run.directory / "web_1.bin", generate_tokens(3000, 11))
    result = check_success(group.query("fork", "b", '--set=data.train=["web_*.bin", "code_*.bin"]',
                                       '--set=data.validation=["val.bin"]'))
    sources = result.stdout.partition("Data of the fork:\n")[2]
    assert "(2 files)" in sources and "(3 files)" not in sources, result.stdout


def test_a_rollback_removes_the_weight_of_a_single_source(run):
    directory = TrainedDirectory(run, select_sources("web"))
    directory.fork({"data.train_weights": [3]})
    directory.fork({"optimizer.learning_rate": 0.01}, 2, ["--parent-data"])
    assert directory.fork(select_sources("web", "code")) == [
        "weight 1: web_*.bin, code_*.bin (2 files)"]


def test_a_file_that_appears_after_a_fork_of_paused_workers_is_ignored(run):
    write_shard(run.directory / "web_0.bin", generate_tokens(3000, 10))
    group = FixedAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **select_sources("web")}, STAGES)
    group.start_workers(STAGES)
    group.wait_for_step("b", 2)
    group.stop_workers("a")
    write_shard(run.directory / "web_2.bin", generate_tokens(3000, 12))
    step = group.fork_paused(STAGES, select_sources("web"))
    write_shard(run.directory / "web_1.bin", generate_tokens(3000, 11))
    group.start_workers(STAGES)
    group.wait_for_step("b", step + 1, run_count=2)
    group.wait_for_log("a", "ignoring /proc/self/cwd/web_1.bin, which data.train matches")


@pytest.mark.parametrize("has_moved", [False, True])
def test_launch_replays_across_a_data_fork(run, has_moved):
    """The command names the earlier data only if that has moved. Otherwise the record does."""
    for seed, name in enumerate(["web", "code"], 10):
        write_shard(run.directory / f"{name}_0.bin", generate_tokens(3000, seed))
    settings = {"model.layers_per_stage": [1, 1], "training.steps": 6,
                "checkpoint.snapshot_every": 4, "runtime.replay_delay_ms": 500}
    run.configure(create_workers([1, 1]), {**settings, **select_sources("web")})
    assert run.launch() == 0
    check_success(train(run))
    for directory in [run.output_directory, run.directory / "train"]:
        fork_directory(directory, settings={"training.steps": 8, **select_sources("code")})
    check_success(train(run))

    paths = list(run.output_directory.rglob("step000000006-stage1-*.checkpoint"))
    assert paths
    for path in paths:
        path.write_bytes(path.read_bytes()[:-100])
    if has_moved:
        shutil.move("web_0.bin", "moved_0.bin")
    run.configure(create_workers([1, 1]),
                  {**settings, **select_sources("moved" if has_moved else "code")})
    assert run.launch() == 0
    assert read_commits(run.output_directory) == read_commits(run.directory / "train")
