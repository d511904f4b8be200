"""wait_until reports an exited process at once, with its log."""

import signal

import pytest
from launched_run import ENDLESS_RUN, create_workers, wait_until


def test_wait_fails_once_no_process_is_left(run):
    run.configure(create_workers([1, 1, 1]))
    run.start_launch("--set", "training.unknown_key=1")
    with pytest.raises(AssertionError, match=r"(?s)cannot wait until .*exited with 1.*unknown_key"):
        wait_until(run.read_commits, "a step is committed")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGABRT])
def test_wait_fails_if_one_process_is_required_or_crashes(run, signal_number):
    run.configure(create_workers([1, 1, 1]), ENDLESS_RUN)
    trainers = [run.start_process(["train", run.config_path, "--output", run.directory / name],
                                  run.directory / f"{name}.log") for name in ["first", "second"]]
    trainers[0].send_signal(signal_number)
    required_processes = trainers if signal_number == signal.SIGKILL else []
    with pytest.raises(AssertionError, match=f"first` exited with {-signal_number}"):
        wait_until(lambda: False, "the timeout", required_processes)
