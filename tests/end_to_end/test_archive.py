"""checkpoint.archive as a directory, with `train`, `launch` and `fork`."""

import json
import os
import shutil
import signal
import sys

import pytest
from archive_helpers import find_state_path, flip_bit, list_archived_steps, list_keys
from fork_helpers import (ALL_SNAPSHOTS, fork_directory, list_pins, read_commits, run_fork, train,
                          train_commits)
from launched_run import (ENDLESS_RUN, check_success, create_workers, generate_tokens,
                          read_process_fields, read_tree, run_farpipe, wait_until, write_shard)
from run_layout import list_checkpoint_paths

LOWER_RATE = {"optimizer.learning_rate": 0.001}


@pytest.fixture
def archive(run):
    run.configure(create_workers([1, 2, 1]), {"checkpoint.archive": "archive", **ALL_SNAPSHOTS})
    return run.directory / "archive"


def train_reference(run):
    return train_commits(run, "reference", settings={"checkpoint.archive": ""})


def delete_steps_after(archive, step):
    """Leaves the archive as it was at `step`."""
    for path in archive.glob("farpipe-1/steps/*"):
        if int(path.name.rpartition("-")[2]) > step:
            shutil.rmtree(path)


def test_train_resumes_from_the_archive(run, archive):
    result = check_success(train(run))
    assert f"are in the archive {archive}." in result.stdout
    assert list_archived_steps(list_keys(archive)) == [(0, step) for step in range(5, 31, 5)]
    delete_steps_after(archive, 15)

    result = check_success(train(run, "restored"))
    assert "Restored step 15 from the archive" in result.stdout
    assert "resuming after step 15 of 30" in result.stdout and "replaying" not in result.stdout
    assert result.stderr == ""
    assert read_commits(run.directory / "restored") == train_reference(run)
    assert list_archived_steps(list_keys(archive))[-1] == (0, 30)
    check_success(run_farpipe("verify", run.directory / "restored"))


def test_launch_resumes_from_the_archive_of_train(run, archive):
    check_success(train(run, "first"))
    delete_steps_after(archive, 15)
    assert run.launch() == 0
    log = run.log_path.read_text()
    assert "Restored step 15 from the archive" in log and "are in the archive" in log
    assert min(event["step"] for event in run.read_events("s0a", "update")) == 16
    assert read_commits(run.output_directory) == read_commits(run.directory / "first")
    check_success(run_farpipe("verify", run.output_directory))
    assert list_archived_steps(list_keys(archive))[-1] == (0, 30)
    assert not any("/claims/" in key for key in list_keys(archive))


def test_the_archive_has_the_metrics_once(run, archive):
    check_success(train(run))
    check_success(train(run))
    [path] = (run.directory / "train" / "tensorboard").iterdir()
    parts = sorted((archive / "metrics" / "run0" / "train").iterdir())
    assert b"".join(part.read_bytes() for part in parts) == path.read_bytes()


def test_a_finished_launch_fills_a_new_archive(run, archive):
    assert run.launch("--set=checkpoint.archive=''") == 0
    assert run.launch() == 0
    assert "already finished" in run.log_path.read_text()
    assert list_archived_steps(list_keys(archive))[-1] == (0, 30)


def test_retention_keeps_pins_origins_and_other_files(run, archive):
    settings = {"checkpoint.archive_keep_snapshots": 2}
    archive.mkdir()
    (archive / "notes.txt").write_text("the user's")
    check_success(train(run, settings={"checkpoint.archive": ""}))
    check_success(run_farpipe("pin", run.directory / "train", "--step", "5,25"))
    check_success(train(run, settings=settings))
    assert list_archived_steps(list_keys(archive)) == [(0, 5), (0, 25), (0, 30)]

    result = fork_directory(run.directory / "train", 10, LOWER_RATE)
    assert f"Its record has arrived in the archive {archive}." in result.stdout
    commits = train_commits(run, settings=settings)
    assert list_archived_steps(list_keys(archive)) == [(0, 5), (0, 10), (0, 25), (1, 25), (1, 30)]
    assert (archive / "notes.txt").read_text() == "the user's"

    assert train_commits(run, "restored", settings=settings) == commits
    paths = list(run.directory.glob("restored/state/runs/*/checkpoints/*-stage0-*"))
    assert sorted(path.parts[-3][0] + path.name[10:13] for path in paths) == [
        "0005", "0010", "0025", "1030"]


@pytest.mark.parametrize("kept_step", [10, 5, 0])
def test_a_restore_does_not_undo_a_rollback(run, archive, kept_step):
    """Only the fork's record has arrived, and perhaps not even its origin."""
    check_success(train(run))
    fork_directory(run.directory / "train", 10, LOWER_RATE)
    expected = train_commits(run, settings={"checkpoint.archive": ""})
    for step in range(kept_step + 5, 11, 5):
        shutil.rmtree(find_state_path(archive, step, 0).parent)
    assert train_commits(run, "restored") == expected


def test_fork_warns_if_its_record_has_not_arrived(run, archive):
    settings = {"checkpoint.archive": str(run.directory / "volume" / "archive")}
    (run.directory / "volume").mkdir()
    check_success(train(run, settings=settings))
    (run.directory / "volume").rename(run.directory / "unmounted")
    result = check_success(run_fork(run.directory / "train", 10, LOWER_RATE))
    assert "has not arrived in the archive" in result.stderr and "arrived" not in result.stdout


def test_pin_says_whether_the_archive_has_the_pin_and_the_step(run, archive):
    archive = run.directory / "volume" / "archive"
    archive.parent.mkdir()
    check_success(train(run, settings={"checkpoint.archive": str(archive)}))
    shutil.rmtree(find_state_path(archive, 10, 0).parent)
    archive.parent.rename(run.directory / "unmounted")
    result = check_success(run_farpipe("pin", run.directory / "train", "--step", "5,10"))
    assert "has not confirmed the pin of step 5, 10: " in result.stderr
    assert "The archive" not in result.stdout

    (run.directory / "unmounted").rename(archive.parent)
    result = check_success(run_farpipe("pin", run.directory / "train/state", "--step", "5,10"))
    assert f"The archive {archive} has the pin and the checkpoints of step 5.\n" in result.stdout
    assert "has not confirmed the checkpoints of step 10. " in result.stderr
    check_success(train(run, "restored", settings={"checkpoint.archive": str(archive)}))
    assert "step 5: stages 0 1 2, pinned" in list_pins(run.directory / "restored")


def test_pin_writes_nothing_to_the_archive_of_another_run(run, archive):
    check_success(train(run))
    check_success(train(run, "other", settings={"training.seed": 5, "checkpoint.archive": ""}))
    check_success(train(run, "other", settings={"training.seed": 5}))
    tree = read_tree(archive)
    result = check_success(run_farpipe("pin", run.directory / "other", "--step", 5))
    assert "has not confirmed the pin" in result.stderr and "another run" in result.stderr
    assert read_tree(archive) == tree


def test_a_side_branch_leaves_the_archive_of_its_source_alone(run, archive):
    check_success(train(run))
    tree = read_tree(archive)
    fork_directory(run.directory / "train", 10, LOWER_RATE, ["--output", run.directory / "branch"])
    result = check_success(train(run, "branch"))
    assert "is a side branch; give the branch its own checkpoint.archive" in result.stderr
    assert read_tree(archive) == tree

    own_archive = {"checkpoint.archive": str(run.directory / "branch_archive")}
    commits = train_commits(run, "branch", settings=own_archive)
    assert train_commits(run, "restored", settings=own_archive) == commits


def test_a_branch_stays_one_when_the_main_run_repeats_its_fork(run, archive):
    check_success(train(run))
    fork_directory(run.directory / "train", 10, LOWER_RATE, ["--output", run.directory / "branch"])
    check_success(train(run, "branch"))
    assert train_commits(run, "train", 10, LOWER_RATE) == read_commits(run.directory / "branch")
    tree = read_tree(archive)
    result = check_success(train(run, "branch", 15, {"optimizer.learning_rate": 0.002}))
    assert "is a side branch" in result.stderr
    assert read_tree(archive) == tree


def test_train_takes_lost_checkpoints_from_the_archive(run, archive):
    expected = train_commits(run)
    delete_steps_after(archive, 20)
    for path in run.directory.glob("train/state/runs/*/checkpoints/*-stage1-*"):
        path.unlink()
    assert "replaying from step 21" in check_success(train(run)).stdout
    assert read_commits(run.directory / "train") == expected


def test_a_branch_of_a_forked_run_completes_its_archive(run, archive):
    check_success(train(run))
    fork_directory(run.directory / "train", 10, LOWER_RATE)
    check_success(train(run))
    fork_directory(run.directory / "train", 20, {"training.steps": 25},
                   ["--output", run.directory / "branch"])
    result = check_success(train(run, "branch", settings={
        "checkpoint.archive": str(run.directory / "branch_archive")}))
    assert "the origins are in the archive" in result.stdout


def test_an_incomplete_pin_is_named(run, archive):
    check_success(train(run, settings={"checkpoint.archive": ""}))
    check_success(run_farpipe("pin", run.directory / "train", "--step", 5))
    list_checkpoint_paths(run.directory / "train" / "state", 5, 1)[0].unlink()
    assert "all stages of the pin or origin at step 5." in check_success(train(run)).stderr


def test_a_fork_of_a_copy_leaves_the_archive_alone_but_that_of_a_moved_run_arrives(run, archive):
    check_success(train(run))
    tree = read_tree(archive)
    shutil.copytree(run.directory / "train", run.directory / "copy")
    assert "is a copy" in fork_directory(run.directory / "copy", 10, LOWER_RATE).stderr
    assert "is a copy" in check_success(train(run, "copy")).stderr
    assert read_tree(archive) == tree

    (run.directory / "train").rename(run.directory / "moved")
    assert "has arrived" in fork_directory(run.directory / "moved", 10, LOWER_RATE).stdout


def test_a_copy_removes_no_pin_of_the_original(run, archive):
    settings = {"checkpoint.archive_keep_snapshots": 1}
    check_success(train(run, settings={"checkpoint.archive": ""}))
    check_success(run_farpipe("pin", run.directory / "train", "--step", 5))
    check_success(train(run, settings=settings))
    tree = read_tree(archive)
    shutil.copytree(run.directory / "train", run.directory / "copy")
    check_success(run_farpipe("pin", run.directory / "copy", "--step", 5, "--remove"))
    assert "is a copy" in check_success(train(run, "copy", settings=settings)).stderr
    assert read_tree(archive) == tree


def test_a_restart_with_a_lower_keep_count_deletes_no_earlier_snapshot(run, archive):
    check_success(train(run))
    delete_steps_after(archive, 15)
    result = check_success(train(run, "restored",
                                 settings={"checkpoint.archive_keep_snapshots": 1}))
    assert "the steps up to 15 were archived with a higher" in result.stderr
    assert list_archived_steps(list_keys(archive)) == [(0, 5), (0, 10), (0, 15), (0, 30)]


def test_a_lost_record_does_not_undo_a_rollback(run, archive):
    check_success(train(run))
    expected = train_commits(run, "train", 10, LOWER_RATE)
    [record_path] = archive.glob("farpipe-1/runs/1-*")
    record_path.unlink()
    assert train_commits(run, "restored") == expected
    assert record_path.exists()


@pytest.mark.parametrize("command", ["train", "launch"])
@pytest.mark.parametrize("cause", ["unmounted", "settings", "data", "version"])
def test_an_unusable_archive_starts_no_run(run, archive, command, cause):
    check_success(train(run))
    write_shard(run.directory / "other.bin", generate_tokens(20000, seed=9))
    if cause == "version":
        (archive / "farpipe-1").rename(archive / "farpipe-2")
    override, message = {
        "unmounted": (f"checkpoint.archive={run.directory}/volume/archive", "mount or create it"),
        "settings": ("training.seed=5", "holds another run: "),
        "data": (f"data.train=['{run.directory}/other.bin']", "holds another run: the content of"),
        "version": ("training.steps=30", "has format version 2")}[cause]
    tree = read_tree(archive)
    result = run_farpipe(command, run.config_path, "--output", run.directory / "new", "--set",
                         override)
    assert result.returncode == 1 and message in result.stderr, result.stderr
    assert not (run.directory / "new").exists()
    assert read_tree(archive) == tree


@pytest.mark.parametrize("command", ["train", "launch"])
def test_a_damaged_state_is_named_and_uploaded_again(run, archive, command):
    expected = train_commits(run)
    path = find_state_path(archive, 30, 1)
    content = path.read_bytes()
    flip_bit(path)
    result = check_success(run_farpipe(command, run.config_path, "--output", run.directory / "new",
                                       "--threads", 1))
    assert f"{path.name} is damaged" in result.stderr
    assert "Restored step 25 from the archive" in result.stdout
    assert read_commits(run.directory / "new") == expected
    assert path.read_bytes() == content
    assert not any("damaged" in key for key in list_keys(archive))


def test_damaged_inputs_are_named_and_uploaded_again(run, archive):
    check_success(train(run))
    inputs = read_tree(archive / "farpipe-1" / "inputs")
    for path in inputs:
        flip_bit(path)
    result = check_success(train(run, "restored"))
    assert all(f"{path.name} is damaged" in result.stderr for path in inputs)
    assert read_tree(archive / "farpipe-1" / "inputs") == inputs


def test_launched_workers_that_are_all_wiped_restore_themselves(run, archive):
    workers = create_workers([1, 1, 1])
    run.configure(workers, {"checkpoint.archive": "archive", **ENDLESS_RUN})
    launcher = run.start_launch()
    wait_until(lambda: list_archived_steps(list_keys(archive)),
               "a step is archived", [launcher])
    pids = [run.read_pid(worker["name"]) for worker in workers]
    for process_id in [launcher.pid, *pids]:
        os.kill(process_id, signal.SIGSTOP)
        wait_until(lambda: read_process_fields(process_id)[0] == "T", "the process has stopped")
    step = len(run.read_commits())
    shutil.rmtree(run.output_directory / "workers")
    for process_id in pids:
        os.kill(process_id, signal.SIGKILL)
    launcher.send_signal(signal.SIGCONT)
    run.wait_for_step(step + 10, launcher)
    for worker in workers:
        assert "Restored " in (run.get_worker_directory(worker["name"]) / "output.log").read_text()
    launcher.kill()
    commits = read_commits(run.output_directory)
    run.configure([], ENDLESS_RUN)
    assert commits == run.compute_reference_commits(len(commits))


def test_a_restore_refuses_when_every_step_is_damaged(run, archive):
    expected = train_commits(run, settings={"checkpoint.archive_keep_snapshots": 1})
    path = find_state_path(archive, 30, 2)
    flip_bit(path)
    for _ in range(2):
        result = train(run, "restored")
        assert result.returncode == 1 and "has no intact step" in result.stderr
        assert path.name in result.stderr
    flip_bit(path)
    result = check_success(train(run, "restored"))
    assert "Restored step 30" in result.stdout
    assert read_commits(run.directory / "restored") == expected
    assert len(list_checkpoint_paths(run.directory / "restored" / "state", 30, 2)) == 1


def test_the_command_runs_once_for_each_archived_snapshot(run, archive):
    script = ("import glob, json, os, sys; "
              "print(json.dumps([*sys.argv[2:], os.environ['FARPIPE_STEP'], len(glob.glob("
              "f'{sys.argv[2]}/farpipe-1/steps/*-{int(sys.argv[3]):09}/manifest-*'))]), "
              "file=open(sys.argv[1], 'a'))")
    log_path = run.directory / "commands"
    command = [sys.executable, "-c", script, str(log_path), "{archive}", "{step}", "$HOME; *"]
    assert run.launch(f"--set=checkpoint.archive_command={json.dumps(command)}") == 0
    calls = sorted(map(json.loads, log_path.read_text().splitlines()),
                   key=lambda call: int(call[1]))
    assert calls == [[str(archive), str(step), "$HOME; *", str(step), 1]
                     for step in range(5, 31, 5)]

    # The archive stores no command, so a restore without the setting runs none.
    delete_steps_after(archive, 15)
    check_success(train(run, "restored"))
    assert len(log_path.read_text().splitlines()) == 6
    assert not any(b"import glob" in content for content in read_tree(archive).values() if content)


def test_retention_waits_for_a_slow_command(run, archive):
    """The first command lasts until the final step is archived."""
    script = ('until ls "$0"/farpipe-1/steps/*-000000030/manifest-*; do sleep 0.05; done; '
              'ls "$0"/farpipe-1/steps/*/manifest-* >> "$1.listed"; echo $FARPIPE_STEP >> "$1"')
    log_path = run.directory / "commands"
    check_success(train(run, settings={
        "checkpoint.archive_keep_snapshots": 1, "checkpoint.snapshot_every": 1,
        "checkpoint.archive_command": ["sh", "-c", script, "{archive}", str(log_path)]}))
    listed_steps = list_archived_steps(log_path.with_suffix(".listed").read_text().splitlines())
    assert sorted(map(int, log_path.read_text().split())) == [step for _, step in listed_steps]
    assert list_archived_steps(list_keys(archive)) == [(0, 30)]


def test_a_failed_command_is_a_warning(run, archive):
    result = check_success(train(run, settings={"checkpoint.archive_command": ["./missing"]}))
    assert "checkpoint.archive_command ended with status 127 for step 30" in result.stderr
    assert list_archived_steps(list_keys(archive))[-1] == (0, 30)
