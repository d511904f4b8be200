"""Output that cannot be written ends no run, but fails a command whose result it is."""

import contextlib
import os
import resource
import subprocess

import pytest

from fork_helpers import read_loss_curve, train
from launched_run import (BINARY, ENDLESS_RUN, TIMEOUT_SECONDS, check_success, create_fault,
                          create_workers, run_farpipe)


@pytest.fixture(params=["full_disk", "closed_pipe", "full_pipe"])
def unwritable_stream(request):
    read_descriptor, write_descriptor = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    with (open(read_descriptor, "rb") as reader, open(write_descriptor, "wb") as writer,
          open("/dev/full", "wb") as full_device):
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(write_descriptor, bytes(4096))
        os.set_blocking(write_descriptor, True)
        if request.param == "closed_pipe":
            reader.close()
        yield full_device if request.param == "full_disk" else writer


@pytest.mark.parametrize("command", ["train", "launch", "worker"])
def test_run_finishes_with_an_unwritable_stream(run, unwritable_stream, command):
    run.configure(create_workers([1]), {"model.layers_per_stage": [1], "training.steps": 10},
                  [create_fault("kill", "s0a")])
    (run.directory / "secret").touch(0o600)
    (run.directory / "secret").write_text(os.urandom(32).hex())
    arguments = {
        "train": ["--output", run.output_directory],
        "launch": ["--output", run.output_directory, "--no-pin", *run.fault_arguments],
        "worker": ["--state-dir", run.output_directory, "--name=a", "--stage=0", "--site=east",
                   "--listen=127.0.0.1:0", "--secret-file", run.directory / "secret"]}[command]
    subprocess.run([BINARY, command, run.config_path, "--threads=1", *arguments], check=True,
                   stdout=unwritable_stream, stderr=unwritable_stream, timeout=TIMEOUT_SECONDS)
    assert len(run.read_commits()) == 10


def test_command_fails_if_its_result_cannot_be_written(run):
    run.configure([], {"training.steps": 5})
    check_success(train(run))
    for command in ("evaluate", "status"):
        process = run.start_process([command, run.directory / "train"], "/dev/full")
        assert process.wait(TIMEOUT_SECONDS) == 1


def test_moved_tensorboard_directory_is_created_again(run):
    run.configure(create_workers([1, 1, 1]), ENDLESS_RUN)
    launcher = run.start_launch()
    run.wait_for_step(2, launcher)
    (run.output_directory / "tensorboard").rename(run.directory / "moved")
    step = len(run.read_commits()) + 2
    run.wait_for_step(step + 1, launcher)
    launcher.terminate()
    launcher.wait(TIMEOUT_SECONDS)
    assert step in dict(read_loss_curve(run.output_directory))


def test_launch_completes_its_reports_after_write_errors(run):
    run.configure(create_workers([1, 1, 1]), ENDLESS_RUN)
    launcher = run.start_launch()
    run.wait_for_step(2, launcher)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    size_bytes = (run.output_directory / "commits.jsonl").stat().st_size
    resource.prlimit(launcher.pid, resource.RLIMIT_FSIZE, (size_bytes + 150, limits[1]))
    step = len(run.read_commits()) + 8
    run.wait_for_status(lambda status: launcher.poll() or status["last_commit"]["step"] >= step,
                        f"the workers have committed step {step}")
    assert launcher.poll() is None
    resource.prlimit(launcher.pid, resource.RLIMIT_FSIZE, limits)
    run.wait_for_step(step + 1, launcher)
    check_success(run_farpipe("stop", run.output_directory))
    assert launcher.wait(TIMEOUT_SECONDS) == 0
    run.check_commits()
    assert set(range(1, step)) <= dict(read_loss_curve(run.output_directory)).keys()
