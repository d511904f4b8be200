"""Signals end `train` also if it is process 1 of a container, for which Linux discards a signal
without a handler (A507)."""

import contextlib
import os
import pathlib
import re
import signal
import subprocess

import pytest
from fork_helpers import read_commits
from launched_run import BINARY, ENDLESS_RUN, TIMEOUT_SECONDS, wait_until
from test_s3_data import select_corpus, write_corpus

UNSHARE = ["unshare", "--map-root-user", "--pid", "--fork", "--kill-child"]
SETTINGS = {**ENDLESS_RUN, "checkpoint.commit_every": 1000, "checkpoint.snapshot_every": 1000}


@contextlib.contextmanager
def start_container(run):
    """Yields `unshare` and the process ID of its `train`, which has computed a step."""
    if subprocess.run([*UNSHARE, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs user namespaces")
    with open(run.log_path, "w") as log:
        process = subprocess.Popen([*UNSHARE, BINARY, "train", run.config_path, "--threads", "1",
                                    "--output", run.directory / "train"], stdout=log, stderr=log)
    try:
        wait_until(lambda: re.search(r"step \d+/", run.log_path.read_text()), "a step is computed",
                   [process])
        children_path = pathlib.Path(f"/proc/{process.pid}/task/{process.pid}/children")
        yield process, int(children_path.read_text())
    finally:
        process.kill()
        process.wait()


@pytest.mark.parametrize("signal_number, is_stalled", [
    (signal.SIGINT, False), (signal.SIGINT, True), (signal.SIGTERM, False)])
def test_a_signal_saves_the_steps_and_ends_process_1(run, s3, monkeypatch, signal_number,
                                                     is_stalled):
    monkeypatch.setenv("AWS_MAX_ATTEMPTS", "1")
    write_corpus(run, s3, block_count=24)
    run.configure([], {**SETTINGS, **select_corpus(s3.url), "data.cache_mib": 1})
    with start_container(run) as (process, trainer_id):
        if is_stalled:
            s3.select_fault = lambda request: "slow_down"
            wait_until(lambda: "waiting for the bucket" in run.log_path.read_text(),
                       "the trainer stalls", [process])
        os.kill(trainer_id, signal_number)
        assert process.wait(TIMEOUT_SECONDS) == 128 + signal_number
    commits = read_commits(run.directory / "train")
    assert commits and f"Stopped after step {len(commits)}." in run.log_path.read_text()
