"""Copies, side branches and outdated directories leave a run's archive as it is."""

import shutil

import pytest
from archive_helpers import ArchivedCluster, list_archived_steps, list_keys
from fork_helpers import (ALL_SNAPSHOTS, fork_directory, format_overrides, read_commits, run_fork,
                          train, train_commits)
from launched_run import (ENDLESS_RUN, TIMEOUT_SECONDS, check_success, create_workers, read_tree,
                          run_farpipe, wait_until)
from released_run_directories import StoredRun
from run_layout import read_history

LOWER_RATE = {"optimizer.learning_rate": 0.001}
NO_ARCHIVE = {"checkpoint.archive": ""}
SETTINGS = {"checkpoint.archive": "archive", "model.layers_per_stage": [1, 1], **ALL_SNAPSHOTS}


@pytest.fixture
def archive(run):
    run.configure(create_workers([1, 1]), SETTINGS)
    return run.directory / "archive"


def test_a_directory_behind_its_archive_is_forked_only_with_a_step(run, archive, faults):
    faults.set_rules("create train/state/checkpoints/step000000012 kill 0")
    assert train(run).returncode != 0
    faults.rule_path.unlink()
    check_success(train(run, "other_machine"))
    tree = read_tree(archive)
    result = run_fork(run.directory / "train", settings={"training.steps": 40})
    assert result.returncode == 1 and "the archive has step 30" in result.stderr, result
    assert read_tree(archive) == tree and len(read_history(run.directory / "train")) == 1
    fork_directory(run.directory / "train", 10, {"training.steps": 40})


def test_a_fork_during_an_outage_of_the_archive_needs_a_step(run):
    volume = run.directory / "volume"
    volume.mkdir()
    run.configure([], {"checkpoint.archive": str(volume / "archive")})
    check_success(train(run))
    volume.rename(run.directory / "unmounted")
    result = run_fork(run.directory / "train", settings={"training.steps": 40})
    assert result.returncode == 1 and "may have later steps" in result.stderr, result
    fork_directory(run.directory / "train", 30, {"training.steps": 40})


def test_paused_workers_behind_their_archive_are_forked_only_with_a_step(run, archive, faults):
    cluster = ArchivedCluster(run, archive, {"a": (0, "east")}, {"model.layers_per_stage": [1]})
    faults.set_rules("create workers/a/checkpoints/step000000012 kill 0")
    cluster.start_members()
    assert cluster.wait_for_exit() != [0]
    faults.rule_path.unlink()
    check_success(train(run, "other_machine"))
    cluster.start_members("--paused")
    cluster.wait_for_pause("a")
    cluster.wait_for_archive("a", 30)
    result = cluster.query("fork", "a", "--set=training.steps=40")
    assert result.returncode == 1 and "the archive has step 30" in result.stderr, result
    cluster.stop_workers("a")
    cluster.start_members("--paused", f"--set=checkpoint.archive={run.directory}/unmounted/archive")
    cluster.wait_for_pause("a")
    cluster.wait_for_status("a", lambda status: status["archive"]["error"], "the listing fails")
    result = cluster.query("fork", "a", "--set=training.steps=40")
    assert result.returncode == 1 and "may have later steps" in result.stderr, result


def test_a_copy_from_before_the_archive_adds_a_fork_only_when_told_to(run, archive):
    check_success(train(run, settings=NO_ARCHIVE))
    copy = shutil.copytree(run.directory / "train", run.directory / "copy")
    check_success(train(run))
    tree = read_tree(archive)
    fork_directory(copy, 10, LOWER_RATE)
    assert "may be a copy" in check_success(train(run, "copy")).stderr
    assert read_tree(archive) == tree
    (copy / "state" / "archive_owner").write_text("")
    check_success(train(run, "copy"))
    assert (1, 30) in list_archived_steps(list_keys(archive))


def test_a_new_worker_of_a_copy_adds_no_fork(run, archive):
    assert run.launch() == 0
    tree = read_tree(archive)
    run.output_directory = shutil.copytree(run.output_directory, run.directory / "copy")
    fork_directory(run.output_directory, 10, LOWER_RATE)
    run.configure(create_workers([1, 2]), SETTINGS)
    run.launch()
    assert len(run.read_commits()) == 30
    assert read_tree(archive) == tree


def test_a_stopped_copy_that_has_run_with_a_new_worker_adds_a_fork_only_when_told_to(run, archive):
    """R508."""
    def launch_until(condition, description):
        process = run.start_launch()
        wait_until(condition, description, [process])
        check_success(run_farpipe("stop", run.output_directory))
        process.wait(TIMEOUT_SECONDS)

    run.configure(create_workers([1, 1]), {**SETTINGS, **ENDLESS_RUN})
    launch_until(lambda: (0, 10) in list_archived_steps(list_keys(archive)), "step 10 is archived")
    run.output_directory = shutil.copytree(run.output_directory, run.directory / "copy")
    run.configure(create_workers([1, 2]), {**SETTINGS, **ENDLESS_RUN})
    owner_paths = [run.get_worker_directory(name) / "archive_owner"
                   for name in ("s0a", "s1a", "s1b")]
    copied_step = run.read_commits()[-1]["step"]

    def have_all_joined():
        return all(any(event["step"] > copied_step for event in run.read_events(name, "commit"))
                   for name in ("s0a", "s1a", "s1b"))

    launch_until(lambda: owner_paths[-1].exists() and have_all_joined(),
                 "all workers have joined, and the new one has used the archive")
    tree = read_tree(archive)
    fork_directory(run.output_directory, 10, {"training.steps": 30})
    run.configure(create_workers([1, 2]), SETTINGS)
    run.launch()
    assert run.read_commits()[-1]["step"] == 30
    assert read_tree(archive) == tree
    for path in owner_paths:
        path.write_text("")
    assert run.launch() == 0
    assert (1, 30) in list_archived_steps(list_keys(archive))


def test_a_released_side_branch_is_marked_as_one(run, monkeypatch):
    monkeypatch.chdir(run.directory)
    stored_run = StoredRun(run, "side_branch")
    stored_run.extract_archive()
    stored_run.finish_run()
    for directory in [run.output_directory, run.output_directory / "state"]:
        assert [record.get("is_side_branch") for record in read_history(directory)] == [
            None, None, True]


def test_a_branch_that_rolls_back_to_its_origin_completes_its_archive(run, archive):
    train_commits(run, settings=NO_ARCHIVE)
    train_commits(run, "train", 10, {**NO_ARCHIVE, **LOWER_RATE})
    fork_directory(run.directory / "train", 20, {"training.seed": 2},
                   ["--output", run.directory / "branch"])
    check_success(train(run, "branch"))
    result = check_success(train(run, "branch", 20, {"training.seed": 3}))
    assert f"are in the archive {archive}." in result.stdout, result


def test_the_workers_of_a_launched_branch_have_its_inputs(run, archive):
    (run.directory / "text.jsonl").write_text(
        "".join(f'{{"text": "word {index} and word {index % 97}"}}\n' for index in range(2000)))
    check_success(run_farpipe("prepare", run.directory / "text.jsonl", "--vocab-size", 280,
                              "--output", run.directory / "corpus"))
    run.configure(create_workers([1, 1]), {**SETTINGS, "model.vocab_size": 280,
                                           "data.train": ["corpus/train_*.bin"],
                                           "data.validation": []})
    check_success(train(run, settings=NO_ARCHIVE))
    fork_directory(run.directory / "train", 20, LOWER_RATE, ["--output", run.output_directory])
    assert run.launch() == 0
    check_success(run_farpipe("export", archive, "--step", 20, "--output", run.directory / "model"))
    assert (run.directory / "model" / "tokenizer.json").exists()


def test_a_branch_does_not_follow_a_source_that_once_made_the_same_fork(run, archive):
    check_success(train(run))
    expected = train_commits(run, "train", 10, {"training.seed": 2})
    train_commits(run, "train", 10, {"training.seed": 3})
    check_success(run_farpipe("fork", run.directory / "train", "--fork-at", 10, "--output",
                              run.output_directory, *format_overrides({"training.seed": 2})))
    run.launch()
    assert read_commits(run.output_directory) == expected


def start_archived_worker(run, location):
    cluster = ArchivedCluster(run, location, {"a": (0, "east"), "b": (0, "east")},
                              {**ENDLESS_RUN, **ALL_SNAPSHOTS, "model.layers_per_stage": [1]})
    cluster.start("a", 0)
    cluster.wait_for_archive("a", 10)
    return cluster


def test_a_running_copy_is_not_forked(run, archive):
    cluster = start_archived_worker(run, archive)
    cluster.stop_workers("a")
    run.output_directory = shutil.copytree(run.output_directory, run.directory / "copy")
    cluster.start("a", 0)
    cluster.wait_for_step("a", len(cluster.read_commits("a")) + 10)
    result = cluster.query("fork", "a", "--fork-at", 5, *format_overrides(LOWER_RATE))
    assert result.returncode == 1 and "is a copy" in result.stderr, result


def test_replacements_during_an_outage_archive_the_fork(run):
    volume = run.directory / "volume"
    volume.mkdir()
    cluster = start_archived_worker(run, volume / "archive")
    unmounted_volume = volume.rename(run.directory / "unmounted")
    step = cluster.fork("a", LOWER_RATE)
    cluster.start("b", 0)
    cluster.wait_for_step("b", step + 5, run_count=2)
    wait_until((cluster.get_directory("b") / "archive_owner").exists, "b owns the archive")
    cluster.kill("a")
    unmounted_volume.rename(volume)
    status = cluster.wait_for_status("b", lambda status: status["archive"]["has_record"]
                                     or "a copy" in status["archive"]["error"], "b has listed it")
    assert status["archive"]["has_record"], status["archive"]["error"]


def test_the_owner_of_another_archive_passes_on_no_ownership(run, archive):
    """R521."""
    cluster = ArchivedCluster(run, archive, {"a": (0, "east"), "b": (0, "east")},
                              {**ENDLESS_RUN, **ALL_SNAPSHOTS, "model.layers_per_stage": [1]})
    cluster.start("a", 0)
    cluster.wait_for_archive("a", 10)
    cluster.start("b", 0, f"--set=checkpoint.archive={run.directory}/unmounted/archive")
    cluster.wait_for_step("b", 1)
    cluster.wait_for_status("b", lambda status: status["archive"]["error"], "the listing fails")
    cluster.wait_for_step("b", len(cluster.read_commits("a")) + 100)
    assert not (cluster.get_directory("b") / "archive_owner").exists()


def test_the_added_workers_of_a_drained_copy_are_not_forked(run, archive):
    """R524."""
    cluster = start_archived_worker(run, archive)
    cluster.stop_workers("a")
    run.output_directory = shutil.copytree(run.output_directory, run.directory / "copy")
    cluster.start_workers(dict.fromkeys("ab", 0))
    cluster.wait_for_step("b", len(cluster.read_commits("a")) + 10)
    wait_until((cluster.get_directory("b") / "archive_owner").exists, "b has used the archive")
    cluster.processes["a"].terminate()
    cluster.wait_for_exit(["a"])
    cluster.wait_for_step("b", len(cluster.read_commits("a")) + 10)
    result = cluster.query("fork", "b", "--dry-run", "--force", "--fork-at", 5,
                           *format_overrides(LOWER_RATE))
    assert result.returncode == 1 and "is a copy" in result.stderr, result


def test_a_restored_worker_that_joins_a_copy_deletes_nothing_until_it_is_told_to(run, archive):
    """R524."""
    cluster = start_archived_worker(run, archive)
    cluster.stop_workers("a")
    run.output_directory = shutil.copytree(run.output_directory, run.directory / "copy")
    cluster.start("b", 0, join="b")
    cluster.wait_for_log("b", "Restored step")
    cluster.start("a", 0)
    cluster.wait_for_status("b", lambda status: "deletes nothing" in status["archive"]["error"],
                            "b knows of the copy")
    (cluster.get_directory("a") / "archive_owner").write_text("")
    for name in "ab":
        cluster.wait_for_status(name, lambda status: not status["archive"]["error"],
                                f"{name} owns the archive")


def test_a_moved_directory_does_not_make_the_new_workers_of_the_original_copies(run, archive):
    cluster = start_archived_worker(run, archive)
    cluster.stop_workers("a")
    cluster.start_workers(dict.fromkeys("ab", 0))
    owner_paths = {name: cluster.get_directory(name) / "archive_owner" for name in "abc"}

    def wait_for_ownership(name):
        wait_until(lambda: owner_paths[name].exists()
                   and owner_paths[name].read_text().split()[4:5] == ["1"],
                   f"{name} is a confirmed owner")

    wait_for_ownership("b")
    cluster.kill("a")
    owner_paths["a"].write_text("1\n/another/disk\n")
    cluster.start("a", 0)
    cluster.start("c", 0, join="a")
    wait_for_ownership("c")
    wait_for_ownership("b")


def test_an_unused_copy_in_the_output_directory_does_not_make_the_original_a_copy(run, archive):
    assert run.launch() == 0
    shutil.copytree(run.get_worker_directory("s1a"), run.get_worker_directory("unused"))
    fork_directory(run.output_directory, 10, LOWER_RATE)
    assert run.launch() == 0
    assert (1, 30) in list_archived_steps(list_keys(archive))


@pytest.mark.parametrize("has_owner_file, forks_first",
                         [(True, True), (True, False), (False, True)])
def test_a_copy_with_its_own_archive_adds_no_fork_to_that_of_the_original(
        run, archive, has_owner_file, forks_first):
    """R551."""
    check_success(train(run))
    tree = read_tree(archive)
    copy = shutil.copytree(run.directory / "train", run.directory / "copy")
    if not has_owner_file:
        (copy / "state" / "archive_owner").unlink()
    own_archive = run.directory / "own_archive"
    if forks_first:
        fork_directory(copy, 10, LOWER_RATE)
    check_success(train(run, "copy", settings={"checkpoint.archive": str(own_archive)}))
    assert (int(forks_first), 30) in list_archived_steps(list_keys(own_archive))
    if not forks_first:
        check_success(train(run, "copy"))
        fork_directory(copy, 10, LOWER_RATE)
    assert "a copy" in check_success(train(run, "copy")).stderr
    assert read_tree(archive) == tree


def test_a_fork_follows_an_archive_that_has_moved(run, archive):
    check_success(train(run))
    moved_archive = archive.rename(run.directory / "moved_archive")
    archive.write_text("")  # The former location fails.
    fork_directory(run.directory / "train", 10, LOWER_RATE)
    check_success(train(run, settings={"checkpoint.archive": str(moved_archive)}))
    assert (1, 30) in list_archived_steps(list_keys(moved_archive))
