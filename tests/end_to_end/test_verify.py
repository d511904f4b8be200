"""`farpipe verify` on the files of a real run, each altered in one way."""

import json
import shutil
import signal

from disk_faults import DiskFaults
from fork_helpers import ALL_SNAPSHOTS, WorkerGroup, fork_directory, list_pins, train
from launched_run import (ENDLESS_RUN, FIXED_STAGES, TIMEOUT_SECONDS, check_success, create_fault,
                          create_workers, read_json_lines, run_farpipe)
from run_layout import get_commit_directory, list_checkpoint_paths


def alter_event(directory, worker, kind, **fields):
    path = directory / "workers" / worker / "events.jsonl"
    events = read_json_lines(path)
    next(event for event in events if event["event"] == kind).update(fields)
    path.write_text("".join(json.dumps(event) + "\n" for event in events))


def flip_last_bit(path, offset=-1):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


def remove_middle_stage(directory):
    for path in directory.glob("workers/*/runs/*/checkpoints/*-stage1-*"):
        path.unlink()


ALTERATIONS = {
    "promise 1": lambda directory: alter_event(directory, "s0a", "commit", digest="0" * 32),
    "promise 2": lambda directory: alter_event(directory, "s1a", "decode", codec="0" * 32),
    "promise 3": lambda directory: alter_event(directory, "s1a", "update", parts=[[0], [0]]),
    "is damaged": lambda directory: flip_last_bit(max(directory.glob("**/checkpoints/*"))),
    "wrong checksum": lambda directory: flip_last_bit(max(directory.glob("**/commits/*"))),
    "holds stage 1": remove_middle_stage,
}


def test_verify_names_each_alteration(run, tmp_path):
    run.launch_and_check(create_workers([1, 1, 1]))
    for index, (expected_text, alter) in enumerate(ALTERATIONS.items()):
        directory = shutil.copytree(run.output_directory, tmp_path / f"altered{index}")
        alter(directory)
        result = run_farpipe("verify", directory)
        violations = [line for line in result.stdout.splitlines() if line.startswith("violation")]
        assert result.returncode == 1
        assert any(expected_text in line for line in violations), result.stdout


def test_message_with_a_wrong_codec_version_is_refused_and_counted(run):
    run.launch_and_check(create_workers([1, 1, 1]), FIXED_STAGES,
                         [create_fault("wrong_codec", "s1a", after_step=2)])
    (refusal,) = run.read_events("s1a", "refuse")
    assert "its codec digest is" in refusal["detail"]
    assert "1 refusals" in run_farpipe("verify", run.output_directory).stdout


def test_verify_reads_abandoned_pins(run):
    run.configure([], ALL_SNAPSHOTS)
    directory = run.directory / "train"
    check_success(train(run))
    list_pins(directory, "--step", 20)
    check_success(train(run, fork_step=10, settings={"training.steps": 13}))
    checkpoint_path = max(list_checkpoint_paths(directory, step=20, run_index=0))
    log_path = get_commit_directory(directory / "state", 0) / "000000000001.log"
    content = log_path.read_bytes()
    record_end = len(b"FPCM".join(content.split(b"FPCM")[:21]))
    for path, offset in [(checkpoint_path, -1), (log_path, record_end - 1)]:
        check_success(run_farpipe("verify", directory))
        flip_last_bit(path, offset)
        result = run_farpipe("verify", directory)
        assert result.returncode == 1 and str(path) in result.stdout
        flip_last_bit(path, offset)


def test_verify_accepts_an_output_directory_that_switches_after_its_workers(run):
    run.configure([], ALL_SNAPSHOTS)
    check_success(train(run))
    directory = shutil.copytree(run.directory / "train", run.directory / "copy",
                                ignore=shutil.ignore_patterns("state"))
    check_success(train(run, fork_step=10, settings={"training.steps": 13}))
    shutil.copytree(run.directory / "train" / "state", directory / "state")
    assert "13 committed steps" in check_success(run_farpipe("verify", directory)).stdout


def test_verify_skips_only_directories_of_the_same_run(run):
    directory = run.directory / "train"

    def copy_state(name):
        return shutil.copytree(directory / "state", run.directory / name)

    run.configure([], {**ALL_SNAPSHOTS, "training.seed": 99})
    check_success(train(run))
    unrelated = copy_state("unrelated")
    shutil.rmtree(directory)
    run.configure([], ALL_SNAPSHOTS)
    check_success(train(run))
    parent = copy_state("parent")
    check_success(train(run, fork_step=10, settings={"training.steps": 13}))
    check_success(run_farpipe("verify", parent, directory / "state", "--all-workers"))
    result = run_farpipe("verify", unrelated, directory / "state", "--all-workers")
    assert result.returncode == 1 and f"violation: {unrelated} belongs to run" in result.stdout


def test_verify_finds_the_origin_in_a_worker_that_has_not_switched(run):
    group = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, **ALL_SNAPSHOTS})
    group.start("a", 0)
    faults = DiskFaults(run.directory)
    with faults.patch_environment():
        group.start("b", 1)
    group.wait_for_step("b", 12)
    faults.set_rules("rename /record.json kill 0")
    run.start_process(["fork", group.get_directory("a"), *group.secret_option, "--fork-at", 10],
                      run.directory / "fork.log")
    assert group.processes["b"].wait(TIMEOUT_SECONDS) == -signal.SIGKILL
    group.wait_for_step("a", 10, run_count=2)
    group.kill("a")
    for path in group.get_directory("a").glob("runs/*/checkpoints/*-stage1-*"):
        path.unlink()
    check_success(run_farpipe("verify", *map(group.get_directory, "ab"), "--all-workers"))


def test_verify_accepts_an_unused_gradient_of_a_worker_that_continues(run):
    run.launch_and_check(create_workers([1, 1, 1]), FIXED_STAGES)
    alter_event(run.output_directory, "s0a", "add", stage=1)
    result = run_farpipe("verify", run.output_directory)
    assert "disagree on the gradient" in result.stdout
    assert result.returncode == 0


def test_the_events_of_an_earlier_run_are_audited(run, tmp_path):
    run.configure(create_workers([1, 1, 1]), ALL_SNAPSHOTS)
    command = ["launch", run.config_path, "--output", run.output_directory, "--no-pin"]
    check_success(run_farpipe(*command))
    fork_directory(run.output_directory, 20, {"training.steps": 22})
    check_success(run_farpipe(*command))

    def verify_runs(directory):
        """Returns the results for the whole directory, for run 0 and for run 1."""
        return [run_farpipe("verify", *directory.glob(pattern))
                for pattern in ["workers/..", "workers/*/runs/0-*", "workers/*/runs/1-*"]]

    assert [result.returncode for result in verify_runs(run.output_directory)] == [0, 0, 0]
    for promise in ["promise 1", "promise 2", "promise 3"]:
        directory = shutil.copytree(run.output_directory, tmp_path / promise)
        ALTERATIONS[promise](directory)
        results = verify_runs(directory)
        assert [result.returncode for result in results] == [1, 1, 0]
        assert f"violation: run 0: {promise}" in results[0].stdout
        assert f"violation: {promise}" in results[1].stdout

    # Missing evidence of abandoned steps is no violation.
    for name in ["commits", "commit_copies"]:
        for path in run.output_directory.glob(f"workers/*/runs/0-*/{name}"):
            shutil.rmtree(path)
    result = check_success(run_farpipe("verify", run.output_directory))
    assert "note: run 0: the commit logs end at step 20" in result.stdout
