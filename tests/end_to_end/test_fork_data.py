"""A fork's data is that of its base run's record plus the named changes, on every path to a fork.

The patterns start with /proc/self/cwd, so a command in another working directory sees other files
than the workers do, as on another machine.
"""

import contextlib
import random
import re
import shutil

import pytest
from fork_helpers import (ALL_SNAPSHOTS, format_overrides, read_commits, run_fork, run_printed_fork,
                          train)
from launched_run import (ENDLESS_RUN, FIXED_STAGES, check_success, generate_tokens, wait_until,
                          write_shard)
from run_layout import list_run_directories, read_history
from worker_cluster import FixedAddressGroup

STAGES = {"a": 0, "b": 1}
SNAPSHOT_INTERVAL = 5


def get_pattern(source):
    return f"/proc/self/cwd/{source}_*.bin"


def select_sources(*sources):
    return {"data.train": list(map(get_pattern, sources))}


class DataCluster(FixedAddressGroup):
    """Starts with the sources web and code, of one file each, and weights of 9 and 1."""

    def __init__(self, run):
        self.data_directory = run.directory / "data"
        self.client_directory = run.directory / "client"
        self.data_directory.mkdir()
        self.client_directory.mkdir()
        self.next_seed = 100
        for source in ["web", "code", "val"]:
            self.add_file(source)
        super().__init__(run, {
            **ENDLESS_RUN, **ALL_SNAPSHOTS, **FIXED_STAGES, **select_sources("web", "code"),
            "data.train_weights": [9, 1], "data.validation": [get_pattern("val")]}, names=STAGES)

    def list_files(self, source):
        return sorted(self.data_directory.glob(f"{source}_*.bin"))

    def add_file(self, source):
        self.next_seed += 1
        write_shard(self.data_directory / f"{source}_{self.next_seed}.bin",
                    generate_tokens(3000, self.next_seed))

    def fork_by_address(self, settings, *arguments, has_files=True):
        """Asks the worker of stage 1, which reads no token files."""
        with contextlib.chdir(self.data_directory if has_files else self.client_directory):
            return self.query("fork", "b", *arguments, *format_overrides(settings))

    def train_until(self, step, run_count=1):
        """Returns the output directory of a `train` that was killed after `step`."""
        directory = self.run.directory / "train"
        trainer = self.run.start_process(
            ["train", self.run.config_path, "--output", directory, "--threads", 1],
            self.run.directory / "train.log")
        wait_until(lambda: len(paths := list_run_directories(directory)) == run_count
                   and len(read_commits(paths[-1])) >= step, f"train has step {step}", [trainer])
        trainer.kill()
        trainer.wait()
        return directory


@pytest.fixture
def cluster(run, monkeypatch):
    data_cluster = DataCluster(run)
    monkeypatch.chdir(data_cluster.data_directory)
    return data_cluster


def parse_fork_data(result):
    """Returns the weight or None, the source's name and the file count of each printed line."""
    lines = re.findall(r"  (?:weight (\S+)|validation): .*/(\w+)_\*\.bin \((\d+) files?\)",
                       check_success(result).stdout.partition("Data of the fork:\n")[2])
    return [(float(weight) if weight else None, name, int(count)) for weight, name, count in lines]


class ExpectedData:
    """Applies random changes to the files, and tracks what the run should read."""

    def __init__(self, cluster, seed):
        self.cluster = cluster
        self.generator = random.Random(seed)
        self.sources, self.weights, self.validation = ["web", "code"], [9, 1], "val"
        self.file_counts = {"web": 1, "code": 1, "val": 1}
        self.unused_weights = self.generator.sample(range(1, 9), 8)

    def replace_source(self, source):
        """Deletes its files, and returns the name of a new one."""
        for path in self.cluster.list_files(source):
            path.unlink()
        name = f"source{self.cluster.next_seed}"
        self.cluster.add_file(name)
        return name

    def create_change(self, kind):
        """Returns the settings of the fork."""
        # A file that no named setting matches must stay unread.
        self.cluster.add_file(self.generator.choice([*self.sources, self.validation]))
        index = self.generator.randrange(2)
        if kind == "weights":
            weight = self.unused_weights.pop()
            self.weights = [weight, 10 - weight]
            return {"data.train_weights": self.weights}
        if kind == "validation":
            self.validation = self.replace_source(self.validation)
            self.file_counts[self.validation] = 1
            return {"data.validation": [get_pattern(self.validation)]}
        if kind == "source":
            self.sources[index] = self.replace_source(self.sources[index])
        else:
            self.cluster.add_file(self.sources[index])
        self.file_counts.update({name: len(self.cluster.list_files(name)) for name in self.sources})
        return select_sources(*self.sources)

    def list_lines(self):
        return [*((weight / 10, name, self.file_counts[name])
                  for weight, name in zip(self.weights, self.sources)),
                (None, self.validation, self.file_counts[self.validation])]


@pytest.mark.parametrize("seed", range(3))
def test_random_data_forks_give_one_run_on_every_path(cluster, seed):
    expected = ExpectedData(cluster, seed)
    generator = expected.generator
    config_path = cluster.run.config_path
    cluster.start_workers(STAGES)
    kinds = generator.sample(["weights", "validation", "source", "files"] * 2, 6)
    for run_count, kind in enumerate(kinds, 1):
        step = run_count * SNAPSHOT_INTERVAL
        directory = cluster.train_until(step, run_count)
        cluster.wait_for_step("b", step, run_count)
        is_paused = generator.random() < 0.3
        if is_paused:
            cluster.stop_workers("a")
            cluster.start_paused(STAGES)
        settings = expected.create_change(kind)
        results = [run_fork(directory, step, settings, [config_path, "--dry-run"])]
        for arguments in [[], [config_path]]:
            results += [cluster.fork_by_address(settings, *arguments, "--fork-at", step,
                                                "--dry-run", has_files=has_files)
                        for has_files in [True, False]]
        results += [run_fork(directory, step, settings), cluster.fork_by_address(
            settings, "--fork-at", step, has_files=generator.random() < 0.5)]
        assert list(map(parse_fork_data, results)) == [expected.list_lines()] * len(results)
        assert len({result.stdout.splitlines()[0] for result in results}) == 1  # Has the run's ID.
        if is_paused:
            cluster.wait_for_pause(STAGES)
            cluster.stop_workers("a")
            cluster.start_workers(STAGES)
    step += SNAPSHOT_INTERVAL
    cluster.wait_for_step("b", step, run_count + 1)
    assert (cluster.read_commits("b")[:step]
            == read_commits(cluster.train_until(step, run_count + 1))[:step])


def test_config_does_not_restore_replaced_values_beside_an_edited_one(cluster):
    directory = cluster.train_until(5)
    cluster.add_file("books")
    check_success(run_fork(directory, 5, {**select_sources("web", "books"),
                                          "data.train_weights": [1, 9]}))
    cluster.add_file("code")
    cluster.add_file("heldout")
    validation = {"data.validation": [get_pattern("heldout")]}
    cluster.edit_config(validation)
    result = run_fork(directory, arguments=[cluster.run.config_path])
    assert result.returncode == 1 and "CONFIG changes data.validation" in result.stderr, result
    assert re.findall(r"(\S+) = \[", result.stderr) == ["data.train", "data.train_weights"]
    cluster.edit_config({**validation, **select_sources("web", "books"),
                         "data.train_weights": [1, 9]})
    result = run_fork(directory, arguments=[cluster.run.config_path])
    assert parse_fork_data(result) == [(0.1, "web", 1), (0.9, "books", 1), (None, "heldout", 1)]
    cluster.train_until(10, run_count=3)


def test_config_that_mixes_the_values_of_two_runs_is_refused(cluster):
    directory = cluster.train_until(5)
    cluster.add_file("books")
    cluster.add_file("heldout")
    validation = {"data.validation": [get_pattern("heldout")]}
    arguments = [cluster.run.config_path]
    cluster.edit_config({**validation, **select_sources("web", "books")})
    check_success(run_fork(directory, 5, arguments=arguments))
    cluster.edit_config({**validation, "optimizer.learning_rate": 0.002})
    result = run_fork(directory, arguments=arguments)
    assert result.returncode == 1 and "an earlier fork has replaced" in result.stderr, result
    assert re.findall(r"(\S+) = \[", result.stderr) == ["data.train"]
    check_success(run_fork(directory, settings=select_sources("web", "code"), arguments=arguments))
    cluster.train_until(10, run_count=3)


def test_config_without_weights_or_validation_removes_them_as_in_a_start(cluster):
    directory = cluster.train_until(5)
    del cluster.settings["data.train_weights"], cluster.settings["data.validation"]
    cluster.edit_config({"data.validation": []})
    path = cluster.run.config_path
    path.write_text(path.read_text().replace("data.validation = []\n", ""))
    assert parse_fork_data(run_fork(directory, 5, arguments=[path])) == [(1, "code", 2)]
    cluster.train_until(10, run_count=2)


def test_a_rollback_needs_a_value_for_each_changed_data_setting(cluster):
    directory = cluster.train_until(10)
    check_success(run_fork(directory, 10, {"data.train_weights": [1, 9]}))
    cluster.add_file("books")
    result = run_fork(directory, 5, select_sources("web", "books"))
    assert result.returncode == 1 and "data.train_weights" in result.stderr, result
    assert parse_fork_data(run_printed_fork(result.stderr)) == [
        (0.9, "web", 1), (0.1, "books", 1), (None, "val", 1)]


def test_new_weights_do_not_drop_a_missing_file(cluster):
    cluster.add_file("web")
    directory = cluster.train_until(5)
    cluster.list_files("web")[0].unlink()
    result = run_fork(directory, 5, {"data.train_weights": [1, 1]})
    assert result.returncode == 1 and "data.train no longer matches" in result.stderr, result


def test_a_repeated_fork_from_another_machine_keeps_the_added_files(cluster):
    cluster.start_workers(STAGES)
    cluster.wait_for_step("b", 5)
    settings = {**select_sources("web", "code"), "data.train_weights": [9, 1],
                "data.validation": [get_pattern("val")]}
    for file_count in [2, 3]:
        old_directory = shutil.copytree(cluster.data_directory, cluster.run.directory / "old",
                                        dirs_exist_ok=True)
        cluster.add_file("web")
        with contextlib.chdir(old_directory):
            result = cluster.query("fork", "b", *format_overrides(settings))
        assert result.returncode == 1 and "match other tokens" in result.stderr, result
        assert parse_fork_data(cluster.fork_by_address(settings))[0] == (0.9, "web", file_count)
    for arguments in [format_overrides(settings), [cluster.run.config_path]]:
        result = check_success(cluster.fork_by_address({}, *arguments, has_files=False))
        assert "no fork was made" in result.stdout
    with contextlib.chdir(old_directory):
        result = check_success(cluster.query("fork", "b", cluster.run.config_path))
        assert "no fork was made" in result.stdout
        result = cluster.query("fork", "b", *format_overrides(settings))
    assert result.returncode == 1 and "(2 files)" in result.stderr, result
    assert "match other tokens on this machine than on worker a" in result.stderr
    assert len(list_run_directories(cluster.get_directory("a"))) == 3


@pytest.mark.parametrize("restarts_first", [False, True])
def test_a_rollback_by_address_records_the_paths_of_its_data(cluster, restarts_first):
    cluster.start_workers(STAGES)
    cluster.wait_for_step("b", 10)
    cluster.add_file("books")
    check_success(cluster.fork_by_address(select_sources("books", "code"), "--fork-at", 10))
    cluster.edit_config(select_sources("books", "code"))
    if restarts_first:
        cluster.stop_workers("a")
        cluster.start_workers(STAGES)
        cluster.wait_for_step("b", len(cluster.read_commits("b")) + 15, run_count=2)
    result = cluster.fork_by_address({}, "--fork-at", 5, "--parent-data", has_files=False)
    assert parse_fork_data(result) == [(0.9, "web", 1), (0.1, "code", 1), (None, "val", 1)]
    cluster.wait_for_step("b", 10, run_count=3)
    cluster.stop_workers("a")
    cluster.start_workers(STAGES)
    cluster.wait_for_step("b", len(cluster.read_commits("b")) + 10, run_count=3)


def test_a_weight_of_zero_does_not_hide_a_changed_source(cluster):
    cluster.add_file("books")
    cluster.edit_config({**select_sources("web", "code", "books"), "data.train_weights": [1, 1, 0]})
    directory = cluster.train_until(5)
    write_shard(cluster.list_files("code")[0], generate_tokens(3000, seed=7))
    result = run_fork(directory, 5, {"data.train_weights": [1, 2, 0]})
    assert result.returncode == 1 and "data.train no longer matches" in result.stderr, result
    assert parse_fork_data(run_fork(directory, 5, {"data.train_weights": [1, 0, 1]})) == [
        (0.5, "web", 1), (0.5, "books", 1), (None, "val", 1)]


def test_a_restored_run_does_not_roll_back_to_the_paths_of_its_command(cluster):
    run = cluster.run
    settings = {"training.steps": 20, "checkpoint.archive": "archive"}
    cluster.edit_config(settings)
    check_success(train(run))
    cluster.add_file("books")
    cluster.edit_config({**settings, **select_sources("books", "code")})
    check_success(run_fork(run.directory / "train", 15, arguments=[run.config_path]))
    check_success(train(run))
    check_success(train(run, "restored"))
    result = check_success(run_fork(run.directory / "restored", 15, arguments=["--parent-data"]))
    assert "are not recorded" in result.stderr and not parse_fork_data(result)
    assert read_history(run.directory / "restored")[-1]["data_overrides"] == []
    cluster.edit_config(settings)
    check_success(train(run, "restored"))


def test_a_fork_from_a_machine_with_only_some_new_files_is_refused(cluster):
    cluster.start_workers(STAGES)
    cluster.wait_for_step("b", 5)
    cluster.add_file("web")
    shutil.copytree(cluster.data_directory, cluster.client_directory, dirs_exist_ok=True)
    cluster.add_file("web")
    result = cluster.fork_by_address(select_sources("web", "code"), has_files=False)
    assert result.returncode == 1 and "match other tokens" in result.stderr, result
    assert len(list_run_directories(cluster.get_directory("a"))) == 1
    result = cluster.fork_by_address(select_sources("web", "code"))
    assert parse_fork_data(result)[0] == (0.9, "web", 3)


def test_an_outdated_copy_does_not_hide_that_the_workers_cannot_open_the_new_files(cluster):
    cluster.start_workers(STAGES)
    cluster.wait_for_step("b", 5)
    shutil.copytree(cluster.data_directory, cluster.client_directory, dirs_exist_ok=True)
    old_paths = set(cluster.data_directory.rglob("*.bin"))
    cluster.add_file("web")
    (path,) = set(cluster.data_directory.rglob("*.bin")) - old_paths
    path.write_bytes(path.read_bytes()[:-100])
    result = cluster.fork_by_address({**select_sources("web", "code"), "training.steps": 2000000},
                                     has_files=False)
    assert result.returncode == 1 and path.name in result.stderr, result
    assert len(list_run_directories(cluster.get_directory("a"))) == 1
