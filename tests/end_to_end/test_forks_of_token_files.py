"""A fork takes added token files only for the settings that it names."""

import shutil

import pytest
from fork_helpers import (ALL_SNAPSHOTS, fork_directory, read_runs, run_fork, train,
                          train_commits)
from launched_run import ENDLESS_RUN, FIXED_STAGES, check_success
from test_recorded_token_files import SHARDED, corpus, remove_file_lists, write_corpus_file
from worker_cluster import FixedAddressGroup

__all__ = ["corpus"]

TWO_SOURCES = {"data.train": ["corpus/train_1*.bin", "corpus/train_3*.bin"]}
WEIGHTED = {**TWO_SOURCES, "data.train_weights": [1, 1]}


@pytest.mark.parametrize("has_list", [True, False])
@pytest.mark.parametrize("has_config", [False, True])
@pytest.mark.parametrize("named, initial_settings", [
    ("train", {}), ("validation", {}), ("train_weights", WEIGHTED), ("train_weights", TWO_SOURCES)])
def test_unnamed_setting_keeps_its_files(run, corpus, named, initial_settings, has_config,
                                         has_list):
    run.configure([], {**SHARDED, **initial_settings})
    train_commits(run)
    if not has_list:
        remove_file_lists(run.directory / "train")
    shutil.copytree(run.directory / "train", run.directory / "reference")
    value, named_file, unnamed_files = {
        "train": ([f"{corpus}/train_*.bin"], "train_4.bin", ["val_2.bin"]),
        "validation": ([f"{corpus}/val_*.bin"], "val_2.bin", ["train_4.bin"]),
        "train_weights": ([3, 1], "other.bin", ["train_1a.bin", "train_3a.bin", "val_2.bin"]),
    }[named]
    settings = {"training.steps": 6, f"data.{named}": value}
    if initial_settings == TWO_SOURCES and not has_list:
        unnamed_files.remove("train_1a.bin")  # It would not sort last in the one source.
    write_corpus_file(run, named_file, 4)
    fork_directory(run.directory / "reference", settings=settings)
    expected_commits = train_commits(run, "reference")
    for seed, name in enumerate(unnamed_files, 20):
        write_corpus_file(run, name, seed)
    fork_directory(run.directory / "train", settings=settings,
                   arguments=[run.config_path] if has_config else [])
    assert train_commits(run) == expected_commits


@pytest.mark.parametrize("has_list", [True, False])
def test_validation_files_are_kept_without_the_training_files(run, corpus, has_list):
    train_commits(run)
    if not has_list:
        remove_file_lists(run.directory / "train")
    shutil.copytree(run.directory / "train", run.directory / "reference")
    for path in corpus.glob("train_*"):
        path.unlink()
    settings = {"training.steps": 6, "data.train": [str(write_corpus_file(run, "other.bin", 4))]}
    fork_directory(run.directory / "reference", settings=settings)
    write_corpus_file(run, "val_2.bin", 5)
    fork_directory(run.directory / "train", settings=settings)
    assert read_runs(run.directory / "train") == read_runs(run.directory / "reference")


@pytest.mark.parametrize("named, changed_file", [("train", "val_1.bin"),
                                                 ("validation", "train_3.bin")])
def test_changed_file_of_an_unnamed_setting_is_refused(run, corpus, named, changed_file):
    train_commits(run)
    write_corpus_file(run, changed_file, 5)
    result = run_fork(run.directory / "train", settings={
        f"data.{named}": [str(write_corpus_file(run, "other.bin", 4))]})
    assert result.returncode == 1 and "the fork does not name it" in result.stderr


def test_new_weights_are_refused_if_the_files_of_the_run_are_unknown(run, corpus):
    run.configure([], {**SHARDED, **TWO_SOURCES})
    train_commits(run)
    remove_file_lists(run.directory / "train")
    write_corpus_file(run, "train_1a.bin", 5)
    result = run_fork(run.directory / "train", settings={"data.train_weights": [3, 1]})
    assert result.returncode == 1 and "the fork does not name it" in result.stderr


def test_fork_says_that_config_changes_the_validation_data(run, corpus):
    train_commits(run)
    write_corpus_file(run, "val_2.bin", 5)
    result = fork_directory(run.directory / "train", arguments=[run.config_path])
    assert "validation loss is not comparable" in result.stdout + result.stderr


def test_live_fork_keeps_the_validation_files(run, corpus):
    group = FixedAddressGroup(run, {**SHARDED, **ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})
    group.start_workers({"a": 0, "b": 1})
    group.wait_for_step("a", 7)
    write_corpus_file(run, "train_2.bin", 2)
    added_path = write_corpus_file(run, "val_0.bin", 4)
    group.fork("b", {"data.train": [f"{corpus}/train_*.bin"]}, "--fork-at", 5, run.config_path)
    group.wait_for_step("a", 10, run_count=2)
    assert f"ignoring {added_path}, which" in group.read_log("a")


@pytest.mark.parametrize("has_source_record", [True, False])
def test_files_appended_to_every_source_are_ignored_without_a_list(run, corpus, has_source_record):
    run.configure([], {**SHARDED, **WEIGHTED})
    expected_commits = train_commits(run)
    remove_file_lists(run.directory / "train")
    if not has_source_record:
        shutil.rmtree(run.directory / "train/data_sources")
    for seed, name in enumerate(["train_1a.bin", "train_3a.bin", "train_3b.bin", "val_2.bin"], 20):
        write_corpus_file(run, name, seed)
    assert check_success(train(run)).stderr.count("ignoring") == 3
    assert train_commits(run) == expected_commits


@pytest.mark.parametrize("order", [1, -1])
def test_added_pattern_continues_a_source_without_a_list(run, corpus, order):
    train_commits(run)
    remove_file_lists(run.directory / "train")
    patterns = [f"{corpus}/train_*.bin", str(write_corpus_file(run, "other.bin", 4))]
    result = fork_directory(run.directory / "train",
                            settings={"training.steps": 6, "data.train": patterns[::order]})
    assert f"first reads the {(374 - 24 + 187) * 16} tokens" in result.stdout


def test_command_starts_the_fork_of_a_run_without_a_list(run, corpus):
    train_commits(run)
    remove_file_lists(run.directory / "train")
    write_corpus_file(run, "train_4.bin", 4)
    fork_directory(run.directory / "train", settings={
        "training.steps": 6, "data.validation": [str(write_corpus_file(run, "other.bin", 5))]})
    assert len(train_commits(run)) == 6
