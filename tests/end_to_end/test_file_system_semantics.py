"""The store relies only on what Linux promises for locks, syncs and direct writes (M414)."""

import errno
import fcntl
import os
import pathlib
import shutil
import signal
import subprocess

from fork_helpers import WorkerGroup, fork_directory, run_fork, train, train_commits
from launched_run import (ENDLESS_RUN, TIMEOUT_SECONDS, check_success, create_workers, run_farpipe,
                          wait_until)
from run_layout import read_history
from test_damaged_files import SMALLEST_MODEL
from worker_cluster import FixedAddressGroup

NFS_RULE = "flock / errno 1"
NEW_RATE = {"optimizer.learning_rate": 0.01}


def test_train_excludes_a_fork_on_another_machine(run, faults):
    run.configure([], {**SMALLEST_MODEL, "training.steps": 9})
    directory = run.directory / "train"
    faults.set_rules(NFS_RULE, "write step000000005- block 1")
    run.start_process(["train", run.config_path, "--output", directory], run.directory / "log")
    wait_until(lambda: faults.has_blocked(1), "the run has committed step 4")
    assert run_fork(directory, settings=NEW_RATE).returncode == 1
    assert len(read_history(directory)) == 1
    # Hard links make a copy share the lock file, but not the lock.
    copy = shutil.copytree(directory, run.directory / "copy", copy_function=os.link)
    fork_directory(copy, settings=NEW_RATE)


def test_a_worker_excludes_another_machine_also_after_its_restart_in_a_fork(run, faults):
    faults.set_rules(NFS_RULE)
    group = WorkerGroup(run, {**ENDLESS_RUN, **SMALLEST_MODEL})
    group.start("a", 0)
    directory = group.get_directory("a")

    def check_second_worker_is_refused():
        result = run_farpipe("worker", run.config_path, "--name=b", "--site=east",
                             "--listen=127.0.0.1:0", "--monitor=off", "--state-dir", directory,
                             *group.secret_option)
        assert result.returncode == 1 and "in use by another process" in result.stderr

    group.wait_for_step("a", 3)
    check_second_worker_is_refused()
    fork_directory(directory, settings=NEW_RATE, arguments=group.secret_option)
    wait_until(lambda: any(event.get("run") == 1 for event in run.read_events("a", "commit")),
               "the fork commits")
    check_second_worker_is_refused()


def test_the_lock_of_an_earlier_release_excludes_train(run):
    run.configure([], {**SMALLEST_MODEL, "training.steps": 2})
    train_commits(run)
    descriptor = os.open(run.directory / "train", os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        assert "in use by another process" in train(run).stderr
    finally:
        os.close(descriptor)


def test_a_failed_sync_of_the_inputs_is_repeated(run, faults):
    run.configure([], {**SMALLEST_MODEL, "training.steps": 2})
    train_commits(run)
    # The files exist, as after a start that died before its sync.
    faults.set_rules(f"sync /inputs:inode: errno {errno.EIO}")
    result = train(run)
    assert result.returncode == 1 and "cannot sync" in result.stderr


def test_export_syncs_the_parent_directories_that_it_creates(run, faults):
    """M549."""
    run.configure([], {**SMALLEST_MODEL, "training.steps": 2})
    train_commits(run)
    faults.set_rules(f"sync /outer:inode: errno {errno.EIO}")
    result = run_farpipe("export", run.directory / "train",
                         "--output", run.directory / "outer" / "inner" / "model")
    assert result.returncode == 1 and "cannot fsync" in result.stderr


def test_launch_syncs_the_parent_directories_that_it_creates(run, faults):
    """M549."""
    run.configure(create_workers([1]), {"model.layers_per_stage": [1], "training.steps": 2})
    faults.set_rules(f"sync /outer:inode: errno {errno.EIO}")
    result = run_farpipe("launch", run.config_path, "--output", run.directory / "outer" / "output")
    assert result.returncode == 1 and "cannot fsync" in result.stderr


def test_worker_syncs_its_commit_timing(run, faults):
    """A610."""
    faults.set_rules("sync commit_timing kill 0")
    group = FixedAddressGroup(run, {**ENDLESS_RUN, "model.layers_per_stage": [1]}, names="a")
    group.start("a", 0)
    assert group.processes["a"].wait(TIMEOUT_SECONDS) == -signal.SIGKILL


def test_states_are_saved_although_direct_writes_are_invalid(run, faults):
    run.configure([], {"training.steps": 2, "model.hidden_size": 128,
                       "model.intermediate_size": 1024})
    faults.set_rules(f"direct checkpoints/ sector {2**31 - 1}")  # A prime, so no write is aligned.
    assert len(train_commits(run)) == 2
    check_success(run_farpipe("verify", run.directory / "train"))


def test_a_file_system_without_a_lock_service_is_usable(run, monkeypatch):
    library_path = run.directory / "missing_lock_service.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path,
                    pathlib.Path(__file__).with_name("missing_lock_service.c")], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library_path))
    run.configure([], {**SMALLEST_MODEL, "training.steps": 2})
    assert len(train_commits(run)) == 2
    assert len(train_commits(run, fork_step=2, settings={"training.steps": 4})) == 4
