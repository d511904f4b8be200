"""Commands under thread limits, under `throttle`, and in directories with unusual names."""

import os
import resource
import signal

from fork_helpers import read_commits
from launched_run import (BINARY, ENDLESS_RUN, TIMEOUT_SECONDS, LaunchedRun, create_workers,
                          wait_until)


def test_launch_names_a_data_path_that_is_not_utf8(tmp_path):
    directory = tmp_path / os.fsdecode(b"caf\xe9")
    directory.mkdir()
    run = LaunchedRun(directory)
    run.configure(create_workers([1, 1, 1]), {"training.steps": 5})
    try:
        assert run.launch() == 1 and "not UTF-8" in run.log_path.read_text()
        assert not run.output_directory.exists()
        (tmp_path / "link").symlink_to(directory)
        assert run.launch(f"--set=data.train={tmp_path}/link/train.bin",
                          f"--set=data.validation={tmp_path}/link/val.bin") == 0
    finally:
        run.kill_processes()


def test_train_exits_if_a_thread_cannot_be_created(run):
    def limit_address_space():
        resource.setrlimit(resource.RLIMIT_STACK, (8 << 20, 8 << 20))
        resource.setrlimit(resource.RLIMIT_AS, (1500 << 20, 1500 << 20))

    run.configure([], {"training.steps": 3})
    process = run.start_process(
        ["train", run.config_path, "--output", run.directory / "train", "--threads", 192],
        run.log_path, preexec_fn=limit_address_space)
    assert process.wait(TIMEOUT_SECONDS) == 1
    assert "cannot create 192 threads" in run.log_path.read_text()


def test_interrupt_under_throttle_commits_the_computed_steps(run):
    run.configure([], {**ENDLESS_RUN, "checkpoint.commit_every": 1000,
                       "checkpoint.snapshot_every": 1000})
    process = run.start_process(
        ["throttle", "--speed", 0.5, "--cores", 0, "--", BINARY, "train", run.config_path,
         "--output", run.directory / "train", "--threads", 1], run.log_path)
    wait_until(lambda: "step 20/" in run.log_path.read_text(), "step 20 is computed")
    os.killpg(process.pid, signal.SIGINT)
    assert process.wait(TIMEOUT_SECONDS) == 128 + signal.SIGINT
    assert len(read_commits(run.directory / "train")) >= 20
