"""A worker that runs as an unprivileged user."""

import os
import pathlib
import shutil
import subprocess
import tempfile

import pytest
from launched_run import (BINARY, TIMEOUT_SECONDS, LaunchedRun, check_success, read_json_lines)

UNPRIVILEGED_ID = 65534


@pytest.fixture
def public_directory():
    """Other users cannot enter pytest's own temporary directories."""
    with tempfile.TemporaryDirectory() as name:
        yield pathlib.Path(name)
        os.chmod(name, 0o700)


def test_worker_commits_below_a_directory_that_it_cannot_list(public_directory):
    directory = public_directory
    run = LaunchedRun(directory)
    run.configure([], {"model.layers_per_stage": [1], "training.steps": 2})
    shutil.copy(BINARY, directory / "farpipe")
    (directory / "state").mkdir()
    (directory / "secret").touch(0o600)
    (directory / "secret").write_text("0123456789abcdef" * 4)
    identity = {}
    if os.geteuid() == 0:
        identity = {"user": UNPRIVILEGED_ID, "group": UNPRIVILEGED_ID, "extra_groups": []}
        for path in directory.iterdir():
            os.chown(path, UNPRIVILEGED_ID, UNPRIVILEGED_ID)
    directory.chmod(0o111)
    check_success(subprocess.run(
        [directory / "farpipe", "worker", run.config_path, "--name", "a", "--stage", "0", "--site",
         "east", "--state-dir", directory / "state", "--listen", "127.0.0.1:0", "--threads", "1",
         "--secret-file", directory / "secret"],
        capture_output=True, text=True, timeout=TIMEOUT_SECONDS, **identity))
    assert len(read_json_lines(directory / "state/commits.jsonl")) == 2
