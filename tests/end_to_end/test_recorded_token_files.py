"""A run reads the token files that it has recorded, whatever else its patterns match later."""

import shutil

import pytest
from fork_helpers import ALL_SNAPSHOTS, evaluate, fork_directory, train, train_commits
from launched_run import (ENDLESS_RUN, FIXED_STAGES, check_success, create_workers,
                          generate_tokens, wait_until, write_shard)
from worker_cluster import FixedAddressGroup

SHARDED = {"data.train": ["corpus/train_*.bin"], "data.validation": ["corpus/val_*.bin"],
           "training.steps": 4}


def write_corpus_file(run, name, seed, token_count=3000):
    path = run.directory / "corpus" / name
    path.parent.mkdir(parents=True, exist_ok=True)
    write_shard(path, generate_tokens(token_count, seed))
    return path


@pytest.fixture
def corpus(run):
    for name, seed in {"train_1.bin": 1, "train_3.bin": 3, "val_1.bin": 9}.items():
        write_corpus_file(run, name, seed)
    run.configure(create_workers([1, 1, 1]), SHARDED)
    return run.directory / "corpus"


def remove_file_lists(directory):
    """Leaves the directory as release 0.3.1 would have."""
    shutil.rmtree(directory / "inputs")


def check_continuation(run, expected_commits):
    """Returns the output of the start that continues "train" to step 6."""
    fork_directory(run.directory / "train", settings={"training.steps": 6})
    result = check_success(train(run))
    assert train_commits(run) == expected_commits
    return result.stderr


def train_reference(run):
    """Trains "train" to step 4, and returns the commits of its extension to step 6."""
    train_commits(run)
    shutil.copytree(run.directory / "train", run.directory / "reference")
    fork_directory(run.directory / "reference", settings={"training.steps": 6})
    return train_commits(run, "reference")


def test_recursive_pattern_reads_every_depth(run):
    paths = [write_corpus_file(run, name, seed) for seed, name in
             enumerate(["a.bin", "b/part.bin", "c/2024/part.bin"])]
    write_corpus_file(run, ".cache/part.bin", 5)
    (run.directory / "corpus/c/2024/loop").symlink_to("../..")
    run.configure([], {"training.steps": 2})
    pattern = f"{run.directory}/corpus/**/*.bin"
    assert (train_commits(run, "recursive", settings={"data.train": [pattern]})
            == train_commits(run, "listed", settings={"data.train": list(map(str, paths))}))


@pytest.mark.parametrize("has_source_record", [True, False])
def test_recursive_pattern_of_an_earlier_release_keeps_its_files(run, has_source_record):
    write_corpus_file(run, "b/part.bin", 1)
    run.configure([], {"training.steps": 4, "data.train": ["corpus/**/*.bin"]})
    expected_commits = train_reference(run)
    remove_file_lists(run.directory / "train")
    if not has_source_record:
        shutil.rmtree(run.directory / "train/data_sources")  # As release 0.2.0 left it.
    write_corpus_file(run, "a.bin", 2)
    write_corpus_file(run, "c/2024/part.bin", 3)
    assert "ignoring" in check_success(train(run)).stderr
    check_continuation(run, expected_commits)


def test_added_files_are_ignored(run, corpus):
    expected_commits = train_reference(run)
    expected_loss = evaluate(run.directory / "train")["loss"]
    for name, seed in {"train_0.bin": 4, "train_2.bin": 5, "val_0.bin": 6}.items():
        write_corpus_file(run, name, seed)
    (corpus / "train_4.bin").write_bytes((corpus / "train_1.bin").read_bytes()[:2000])
    assert evaluate(run.directory / "train")["loss"] == expected_loss
    output = check_continuation(run, expected_commits)
    assert f"ignoring {corpus}/train_0.bin and 2 more" in output
    assert f"ignoring {corpus}/val_0.bin" in output


def test_appended_file_is_ignored_without_a_list(run, corpus):
    expected_commits = train_reference(run)
    remove_file_lists(run.directory / "train")
    write_corpus_file(run, "train_4.bin", 4)
    check_success(train(run))
    assert "train_4.bin" in check_continuation(run, expected_commits)


@pytest.mark.parametrize("change", ["renamed", "resharded"])
def test_same_tokens_in_other_files_continue(run, corpus, change):
    expected_commits = train_reference(run)
    if change == "renamed":
        (corpus / "train_1.bin").rename(corpus / "train_7.bin")
    else:
        tokens = generate_tokens(3000, 1) + generate_tokens(3000, 3)
        for index, part in enumerate([tokens[:1000], tokens[1000:5000], tokens[5000:]], 1):
            write_shard(corpus / f"train_{index}.bin", part)
    write_corpus_file(run, "train_5.bin", 5)
    assert "train_5.bin" in check_continuation(run, expected_commits)


@pytest.mark.parametrize("change", ["missing", "first_token", "last_token", "shorter"])
def test_changed_file_is_named(run, corpus, change):
    train_commits(run)
    tokens = generate_tokens(3000, 3)
    if change == "missing":
        (corpus / "train_3.bin").unlink()
    else:
        write_shard(corpus / "train_3.bin", {
            "first_token": [1] + tokens[1:], "shorter": tokens[:-1],
            "last_token": tokens[:-1] + [(tokens[-1] + 1) % 2]}[change])
    result = train(run)
    assert result.returncode == 1
    assert ("train_3.bin (3000 tokens) is missing" if change == "missing"
            else "train_3.bin has changed") in result.stderr


def test_added_pattern_is_refused(run, corpus):
    train_commits(run)
    other_path = write_corpus_file(run, "other.bin", 4)
    result = train(run, settings={"data.train": [f"{corpus}/train_*.bin", str(other_path)]})
    assert result.returncode == 1 and "farpipe fork" in result.stderr


@pytest.mark.parametrize("has_list", [True, False])
def test_fork_to_more_files_says_what_it_reads(run, corpus, has_list):
    train_commits(run)
    if not has_list:
        remove_file_lists(run.directory / "train")
    write_corpus_file(run, "train_4.bin", 4)
    result = fork_directory(run.directory / "train", settings={
        "training.steps": 6, "data.train": [f"{corpus}/train_*.bin"]})
    # The run has read 4 * 6 of its 374 windows of 16 tokens, and the new file has 187.
    assert "has 3000 more tokens" in result.stdout
    assert f"first reads the {(374 - 24 + 187) * 16} tokens" in result.stdout
    result = check_success(train(run))
    assert "ignoring" not in result.stderr and len(train_commits(run)) == 6


def test_launch_ignores_an_added_file(run, corpus):
    run.configure(create_workers([1, 1, 1]), {**SHARDED, **ENDLESS_RUN})
    launcher = run.start_launch()
    run.wait_for_step(3, launcher)
    launcher.terminate()
    launcher.wait()
    added_path = write_corpus_file(run, "train_2.bin", 2)
    shutil.rmtree(run.get_worker_directory("s0a") / "inputs")
    run.wait_for_step(len(run.read_commits()) + 5, run.start_launch())
    run.kill_processes()
    assert "train_2.bin" in run.log_path.read_text()
    added_path.unlink()
    commits = run.read_commits()
    assert [commit["digest"] for commit in commits] == [
        commit["digest"] for commit in run.compute_reference_commits(len(commits))]


def wait_for_file_lists(group, name, list_count=1):
    directory = group.get_directory(name) / "inputs"
    wait_until(lambda: sum((directory / path.name.split("-")[-1]).exists()
                           for path in directory.glob("files-*")) == list_count,
               f"{name} has {list_count} lists of token files")


@pytest.mark.parametrize("stage, is_complete", [(0, True), (0, False), (None, True)])
def test_new_and_restarted_workers_ignore_an_added_file(run, corpus, stage, is_complete):
    group = FixedAddressGroup(run, {**SHARDED, **ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})
    if stage is None:
        group.edit_config({"runtime.rebalance_delay_ms": 500})
    group.start_workers({"a": 0, "b": 1})
    group.wait_for_step("b", 5)
    wait_for_file_lists(group, "b")
    added_path = write_corpus_file(run, "train_2.bin", 2)
    if not is_complete:
        added_path.write_bytes(added_path.read_bytes()[:2000])
    group.kill("a")
    group.start("a", 0)
    group.wait_for_step("a", len(group.read_commits("b")) + 10)
    # Only a worker without the data is left to name the files.
    group.kill("a")
    group.start("c", stage)
    group.wait_for_step("c", len(group.read_commits("b")) + 10)
    for name in "ac":
        assert f"ignoring {added_path}" in group.read_log(name)
    group.kill("b", "c")
    added_path.unlink()
    commits = group.read_commits("c")
    assert commits == run.compute_reference_commits(len(commits))


def test_worker_without_a_list_waits_for_that_of_a_peer(run, corpus):
    group = FixedAddressGroup(run, {**SHARDED, **ENDLESS_RUN, **FIXED_STAGES})
    group.start_workers({"a": 0, "b": 1})
    group.wait_for_step("b", 5)
    wait_for_file_lists(group, "b")
    group.kill("a", "b")
    remove_file_lists(group.get_directory("a"))
    write_corpus_file(run, "train_2.bin", 2)
    group.start("a", 0, join="b")
    group.wait_for_log("a", "Asking the other workers")
    group.start("b", 1, join="a")
    group.wait_for_step("a", len(group.read_commits("a")) + 10)


def test_live_fork_reads_the_added_file(run, corpus):
    group = FixedAddressGroup(run, {**SHARDED, **ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})
    group.start_workers({"a": 0, "b": 1})
    group.wait_for_step("a", 7)
    write_corpus_file(run, "train_2.bin", 2)
    result = check_success(group.query("fork", "b", "--fork-at", 5, run.config_path))
    assert f"first reads the {(374 - 30 + 187) * 16} tokens" in result.stdout
    wait_for_file_lists(group, "b", 2)
    added_path = write_corpus_file(run, "train_0.bin", 4)
    group.start("c", 0)
    group.wait_for_log("c", f"ignoring {added_path}, which")
    group.wait_for_step("c", len(group.read_commits("b")) + 5)


def test_list_of_many_files_reaches_a_new_worker(run, corpus):
    for index in range(4000):
        write_shard(corpus / f"train_{index:05}{'x' * 230}.bin", [index % 61, index // 61 % 61] * 2)
    group = FixedAddressGroup(run, {**SHARDED, **ENDLESS_RUN, **FIXED_STAGES})
    group.start_workers({"a": 0, "b": 1})
    wait_until(lambda: any(path.stat().st_size > 1 << 20
                           for path in group.get_directory("b").glob("inputs/" + "?" * 32)),
               "b has a list that is larger than a frame's header")
    group.kill("a")
    write_corpus_file(run, "train_2.bin", 2)
    group.start("c", 0, join="b")
    group.wait_for_step("c", len(group.read_commits("b")) + 10)
