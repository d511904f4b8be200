"""A damaged or unreadable file never takes a commit back, and never prevents a resume."""

import json
import os
import shutil
import signal
import subprocess

import pytest

from fork_helpers import (ALL_SNAPSHOTS, WorkerGroup, evaluate, fork_directory, read_commits, train,
                          train_commits)
from launched_run import (BINARY, ENDLESS_RUN, FIXED_STAGES, check_success, create_workers,
                          run_farpipe, wait_until)
from run_layout import (RECORD_NAMES, get_commit_directory, get_run_directory,
                        list_checkpoint_paths, read_history, remove_log_copies)

FIRST_SEGMENT = "commits/000000000001.log"
STAGES = {"a": 0, "b": 1}
SMALLEST_MODEL = {"model.layers_per_stage": [1], "model.hidden_size": 32,
                  "model.intermediate_size": 32, "model.num_attention_heads": 1,
                  "training.microbatches": 1, "training.validate_every": 0}


def damage_record(directory, step):
    records = (get_run_directory(directory) / FIRST_SEGMENT).read_bytes().split(b"FPCM")
    records[step] = records[step][:-1] + bytes([records[step][-1] ^ 1])
    (get_run_directory(directory) / FIRST_SEGMENT).write_bytes(b"FPCM".join(records))


def lose_record(directory, step, report_directory=None):
    """Also removes the second copies, which releases before 0.4.0 did not write."""
    damage_record(directory, step)
    remove_log_copies(report_directory or directory)


def run_and_kill_workers(run):
    """Returns the group and a step that each log has."""
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES})
    for name, stage in STAGES.items():
        group.start(name, stage)
    for name in STAGES:
        group.wait_for_step(name, 12)
        wait_until(lambda: len(run.read_events(name, "commit")) >= 12, "the log has 12 steps")
    group.kill(*STAGES)
    return group, min(run.read_events(name, "commit")[-1]["step"] for name in STAGES)


def restart_worker(group, name):
    """Returns the step at which the worker found its log to end."""
    group.start(name, STAGES[name])
    return wait_until(lambda: group.run.read_events(name, "start")[1:], "a store opens")[0]["step"]


def test_workers_resume_at_the_last_commit_and_repair_old_records(run):
    group, step = run_and_kill_workers(run)
    intact_prefix = (get_run_directory(group.get_directory("a")) / FIRST_SEGMENT).read_bytes()[:700]
    for name, damaged_step in [("a", 3), ("b", 5)]:
        lose_record(group.get_directory(name), damaged_step)
        assert restart_worker(group, name) >= step
    for name in STAGES:
        path = get_run_directory(group.get_directory(name)) / FIRST_SEGMENT
        wait_until(lambda: path.read_bytes().startswith(intact_prefix), "the log is repaired")


def test_a_new_worker_joins_although_a_record_is_lost_in_every_log(run):
    group, step = run_and_kill_workers(run)
    lose_record(group.get_directory("a"), 3)
    log_end = restart_worker(group, "a")
    assert log_end >= step
    group.start("c", 1)
    wait_until(lambda: any(event["step"] > log_end + 5 for event in run.read_events("c", "commit")),
               "the new worker logs new commits")
    group.wait_for_step("a", log_end + 5)
    group.kill("a", "c")
    commits = group.read_commits("a")
    assert commits == run.compute_reference_commits(len(commits))


def test_a_snapshot_is_usable_although_its_record_is_lost_in_every_log(run):
    run.configure([], ALL_SNAPSHOTS)
    train_commits(run)
    lose_record(run.directory / "train/state", 10, run.directory / "train")
    train_commits(run)
    check_success(run_farpipe("evaluate", run.directory / "train", "--step", 10))
    train_commits(run, "reference")
    settings = {"training.steps": 12}
    expected = train_commits(run, "reference", 10, settings)
    assert train_commits(run, "train", 10, settings) == expected


@pytest.mark.parametrize("is_snapshot", [True, False])
def test_a_log_is_whole_again_after_a_record_was_lost_in_every_log(run, is_snapshot):
    run.configure([], ALL_SNAPSHOTS)
    train_commits(run)
    lose_record(run.directory / "train/state", 10 if is_snapshot else 11, run.directory / "train")
    train_commits(run)
    check_success(run_farpipe("verify", run.directory / "train"))


def test_a_lost_record_is_rebuilt_from_the_checkpoints_of_several_workers(run):
    run.configure(create_workers([1, 1, 1]), ALL_SNAPSHOTS)
    check_success(run_farpipe("launch", run.config_path, "--output", run.output_directory,
                              "--no-pin"))
    arguments = ["evaluate", run.output_directory, "--step", 10]
    expected = check_success(run_farpipe(*arguments)).stdout
    for directory in (run.output_directory / "workers").iterdir():
        for step in [9, 10, 11]:
            lose_record(directory, step, run.output_directory)
    assert check_success(run_farpipe(*arguments)).stdout == expected


def test_a_new_worker_joins_although_an_old_record_was_damaged_while_in_use(run):
    group = WorkerGroup(run, {**ENDLESS_RUN, **SMALLEST_MODEL, "checkpoint.commit_every": 100,
                              "checkpoint.snapshot_every": 1000})
    group.start("a", 0)
    for step in range(100, 2300, 100):  # Beyond Ledger::kMaxRecordsInMemory.
        group.wait_for_step("a", step)
    lose_record(group.get_directory("a"), 20)
    group.start("c", 0)
    wait_until(lambda: any(event["step"] > step for event in run.read_events("c", "commit")),
               "the new worker logs new commits")
    assert any("steps 20 to 20" in event["detail"] for event in run.read_events("a", "warning"))


@pytest.mark.parametrize("run_index", [0, 1])
def test_a_fork_resumes_with_every_copy_of_a_record_damaged(run, run_index):
    run.configure([], ALL_SNAPSHOTS)
    train_commits(run)
    reference = shutil.copytree(run.directory / "train", run.directory / "reference")
    expected = train_commits(run, fork_step=20, settings={"training.steps": 40})
    directories = [run.directory / "train", run.directory / "train/state"]
    history = read_history(directories[0])
    for name in RECORD_NAMES:
        for directory in directories:
            (get_run_directory(directory, run_index) / name).write_text("{")
    assert train_commits(run) == expected
    if run_index == 1:
        # Only the record has the listing, so the checksum is that of the same fork without one.
        for step in range(21, 31):
            for path in list_checkpoint_paths(reference, step):
                path.unlink()
        fork_directory(reference, 20, {"training.steps": 40})
        del history[1]["listed_steps"]
        history[1]["checksum"] = read_history(reference)[1]["checksum"]
    assert [read_history(directory) for directory in directories] == [history, history]


@pytest.mark.parametrize("is_damaged", [False, True])
def test_a_fork_with_a_rebuilt_record_keeps_the_abandoned_steps(run, is_damaged):
    run.configure([], ALL_SNAPSHOTS)
    train_commits(run)
    directory = run.directory / "train"
    contents = {path: path.read_bytes() for path in list_checkpoint_paths(directory, 30)}
    expected = train_commits(run, fork_step=20, settings={"training.steps": 24})
    for path, content in contents.items():
        path.write_bytes(content)
    for name in RECORD_NAMES if is_damaged else []:
        for parent in [directory, directory / "state"]:
            (get_run_directory(parent, 1) / name).write_text("{")
    assert train_commits(run) == expected
    assert {path.exists() for path in contents} == {is_damaged}


def test_a_fork_resumes_with_any_one_file_damaged_or_missing(run):
    run.configure([], {**SMALLEST_MODEL, "training.steps": 6})
    train_commits(run, "original")
    fork_directory(run.directory / "original", 5, {"training.steps": 7})
    expected = train_commits(run, "original")
    for path in sorted((run.directory / "original").rglob("*")):
        for is_missing in [False, True] if path.is_file() else []:
            shutil.rmtree(run.directory / "train", ignore_errors=True)
            directory = shutil.copytree(run.directory / "original", run.directory / "train")
            copy_path = directory / path.relative_to(run.directory / "original")
            copy_path.unlink()
            if not is_missing:
                copy_path.write_bytes(bytes(path.stat().st_size))
            assert train_commits(run) == expected, copy_path
            assert evaluate(directory)["digest"] == expected[-1]["digest"], copy_path


def test_a_kill_between_two_log_segments_leaves_the_log_at_a_saved_step(run, faults):
    run.configure([], {"training.steps": 270, "checkpoint.commit_every": 10,
                       "checkpoint.snapshot_every": 100})
    faults.set_rules("create commits/000000000257.log kill 0")
    assert train(run).returncode == -signal.SIGKILL
    faults.set_rules()
    output = check_success(train(run)).stdout
    assert "resuming after step 260" in output and "replaying" not in output
    assert read_commits(run.directory / "train") == train_commits(run, "reference")


@pytest.mark.parametrize("name", [FIRST_SEGMENT, "commits/000000000257.log", "metadata",
                                  "retention"])
def test_train_resumes_with_an_unreadable_file(run, faults, name):
    run.configure([], {"training.steps": 280, "checkpoint.commit_every": 10,
                       "checkpoint.snapshot_every": 100})
    faults.set_rules("rename step000000270 kill 0")
    assert train(run).returncode == -signal.SIGKILL
    remove_log_copies(run.directory / "train")
    [path] = run.directory.glob(f"train/state/**/{name}")
    faults.set_rules(f"read inode:{path.stat().st_ino}: errno 5")
    os.link(path, run.directory / "reserved_inode")
    assert train_commits(run) == train_commits(run, "reference")


@pytest.mark.parametrize("has_parent_log", [True, False])
def test_a_fork_resumes_with_a_log_that_is_cut_before_its_origin(run, has_parent_log):
    run.configure([], ALL_SNAPSHOTS)
    train_commits(run)
    expected = train_commits(run, fork_step=20, settings={"training.steps": 40})
    os.truncate(get_run_directory(run.directory / "train/state") / FIRST_SEGMENT, 700)
    remove_log_copies(run.directory / "train")
    if not has_parent_log:
        shutil.rmtree(get_commit_directory(run.directory / "train/state", 0))
    assert train_commits(run) == expected
    assert "resuming after step 40" in check_success(train(run)).stdout


@pytest.mark.parametrize("command", ["train", "launch"])
@pytest.mark.parametrize("name, prefix", [
    ("commits.jsonl", '"digest":"'), ("run.json", '"run_id": "'), ("run.json", '"run_id"'),
    ("run.json", "training.steps = ")])
def test_a_run_resumes_with_a_damaged_report(run, command, name, prefix):
    run.configure(create_workers([1, 1, 1]), {"training.steps": 6})
    arguments = [command, run.config_path, "--output", run.output_directory,
                 "--no-pin" if command == "launch" else "--threads=1"]
    check_success(run_farpipe(*arguments))
    expected = read_commits(run.output_directory), (run.output_directory / "run.json").read_text()
    text = (run.output_directory / name).read_text()
    index = text.rindex(prefix) + len(prefix)
    digit = "2" if text[index] == "1" else "1"
    (run.output_directory / name).write_text(text[:index] + digit + text[index + 1:])
    check_success(run_farpipe(*arguments))
    assert (read_commits(run.output_directory),
            (run.output_directory / "run.json").read_text()) == expected


@pytest.mark.parametrize("has_backup", [True, False], ids=["current", "release_0_3_0"])
@pytest.mark.parametrize("fork_step", [None, 20])
def test_train_takes_no_setting_from_a_damaged_run_json(run, has_backup, fork_step):
    run.configure([], ALL_SNAPSHOTS)
    train_commits(run, "original")
    if not has_backup:
        for path in list(run.directory.glob("original/**/record*.json")):
            path.unlink()
    settings = {"training.steps": 22} if fork_step else None
    shutil.copytree(run.directory / "original", run.directory / "reference")
    expected = train_commits(run, "reference", fork_step, settings)
    for index, prefix in enumerate([b"weight_decay = ", b"optimizer.", b'"run_id": "', b'"run_id"',
                                    b'"format_version": ', b'numerics_version = \\"']):
        directory = shutil.copytree(run.directory / "original", run.directory / f"damaged{index}")
        content = bytearray((directory / "run.json").read_bytes())
        content[content.index(prefix) + len(prefix)] ^= 1
        (directory / "run.json").write_bytes(content)
        assert train_commits(run, directory.name, fork_step, settings) == expected, prefix


@pytest.mark.parametrize("pattern", ["state/runs/*/checkpoints/step000000010-stage0*",
                                     "tensorboard/*", "commits.jsonl", "runs/*/commits.jsonl",
                                     "runs/*/record.json", "state/runs/*/record.json"])
def test_an_unreadable_file_does_not_block_the_use_of_another_step(run, faults, pattern):
    run.configure([], ALL_SNAPSHOTS)
    train_commits(run)
    shutil.copytree(run.directory / "train", run.directory / "reference")
    path = next((run.directory / "train").glob(pattern))
    faults.set_rules(f"read inode:{path.stat().st_ino}: errno 5")
    os.link(path, run.directory / "reserved_inode")
    check_success(run_farpipe("evaluate", run.directory / "train", "--step", 20))
    check_success(run_farpipe("pin", run.directory / "train", "--step", 20))
    settings = {"training.steps": 22}
    expected = train_commits(run, "reference", 20, settings)
    assert train_commits(run, "train", 20, settings) == expected


def test_a_read_error_of_a_forks_commit_lines_leaves_no_hole_in_their_copy(run, faults):
    """S616."""
    run.configure([], ALL_SNAPSHOTS)
    expected = train_commits(run)[:20]
    fork_directory(run.directory / "train", 20, {"training.steps": 22})
    [path] = run.directory.glob("train/runs/1-*/commits.jsonl")
    faults.set_rules(f"read {path.parent.name}/commits.jsonl errno 5")
    assert train_commits(run)[:20] == expected


def test_an_abandoned_pin_keeps_a_record_that_is_unreadable_during_the_switch(run, faults):
    run.configure([], ALL_SNAPSHOTS)
    train_commits(run)
    arguments = [run.directory / "train", "--step", 20]
    check_success(run_farpipe("pin", *arguments))
    expected = check_success(run_farpipe("evaluate", *arguments)).stdout
    fork_directory(run.directory / "train", 10, {"training.steps": 12})
    log_directory = get_commit_directory(run.directory / "train/state", 0)
    faults.set_rules(f"read {log_directory.parent.name}/commits/ errno 5")
    train_commits(run)
    faults.set_rules()
    assert check_success(run_farpipe("evaluate", *arguments)).stdout == expected


@pytest.mark.parametrize("name", [".checkpoint", ".log"])
def test_train_does_not_replay_after_transient_read_errors(run, faults, name):
    run.configure([], ALL_SNAPSHOTS)
    last_step = len(train_commits(run))
    faults.set_rules(f"read {name} errno 5")
    with subprocess.Popen([BINARY, "train", run.config_path, "--output", run.directory / "train"],
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        next(line for line in process.stderr if "Input/output error" in line)
        faults.set_rules()
        output = process.communicate()[0]
    assert f"resuming after step {last_step}" in output and "replaying" not in output


@pytest.mark.parametrize("names", [["a/commits/"], ["a/commits/", "a/metadata", "a/checkpoints/"]])
def test_a_worker_resumes_at_the_last_commit_after_transient_read_errors(run, faults, names):
    group, step = run_and_kill_workers(run)
    faults.set_rules(*(f"read {name} errno 5" for name in names))
    group.start("a", 0)
    group.start("c", 1)
    wait_until(lambda: run.read_events("c", "start") and any(
        "Input/output error" in event["detail"] for event in run.read_events("a", "warning")),
        "a read fails")
    faults.set_rules()
    assert wait_until(lambda: run.read_events("a", "start")[1:], "it opens")[0]["step"] >= step
    assert wait_until(lambda: run.read_events("c", "update"), "a step ends")[0]["step"] >= step


@pytest.mark.parametrize("rules, is_transient", [
    (["read .checkpoint errno 5"], True),
    (["create a/commits/ errno 30", "create a/checkpoints/ errno 30"], False),
], ids=["read_errors", "read_only"])
def test_checkpoints_are_used_after_disk_errors_at_the_start(run, faults, rules, is_transient):
    group, step = run_and_kill_workers(run)
    faults.set_rules(*rules)
    log_end = restart_worker(group, "a")
    if is_transient:
        faults.set_rules()
    group.start("c", 1)
    wait_until(lambda: any(event["step"] > log_end + 3 for event in run.read_events("c", "commit")),
               "the run continues")
    assert run.read_events("c", "update")[0]["step"] >= step


def test_failing_log_appends_are_reported_and_add_no_checkpoints(run, faults):
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES})
    for name, stage in {**STAGES, "c": 1}.items():
        group.start(name, stage)
    wait_until(lambda: run.read_events("c", "save"), "the third worker saves")
    faults.set_rules("write c/commits/ errno 5")
    wait_until(lambda: any("commits/" in event["detail"]
                           for event in run.read_events("c", "warning")), "an append fails")
    save_count = len(run.read_events("c", "save"))

    def has_alert():
        status = json.loads(group.query("status", "a", "--json").stdout)
        return str(get_commit_directory(group.get_directory("c"))) in json.dumps(status)

    wait_until(has_alert, "the status names the error")
    group.wait_for_step("a", len(group.read_commits("a")) + 200)
    assert has_alert()
    assert len(run.read_events("c", "save")) <= save_count + 1  # One may have been under way.
    faults.set_rules()
    wait_until(lambda: len(run.read_events("c", "save")) > save_count + 1, "it saves again")


def test_states_are_saved_on_a_device_with_large_sectors(run, faults):
    run.configure([], {"training.steps": 2, "model.hidden_size": 128,
                       "model.intermediate_size": 1024})
    faults.set_rules("direct checkpoints/ sector 65536")
    assert len(train_commits(run)) == 2
    paths = list_checkpoint_paths(run.directory / "train")
    assert min(path.stat().st_size for path in paths) > 1 << 20  # kMinDirectWriteBytes
    check_success(run_farpipe("verify", run.directory / "train"))


@pytest.mark.parametrize("name", ["checkpoints", "commits"])
def test_a_subdirectory_that_is_removed_while_in_use_is_created_again(run, name):
    group = WorkerGroup(run, {**ENDLESS_RUN, "model.layers_per_stage": [1]})
    group.start("a", 0)
    group.wait_for_step("a", 3)
    path = get_run_directory(group.get_directory("a")) / name
    path.rename(run.directory / "removed")
    wait_until(path.exists, "the directory exists again")
    group.wait_for_step("a", len(group.read_commits("a")) + 50)
    assert any(path.iterdir())
