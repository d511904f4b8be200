"""A worker that runs as an unprivileged user."""

import os
import pathlib
import shutil
import subprocess
import tempfile

import pytest
from launched_run import (BINARY, TIMEOUT_SECONDS, LaunchedRun, check_success, read_json_lines,
                          run_farpipe, write_secret)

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
    write_secret(directory / "secret")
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


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_a_pin_by_root_belongs_to_the_owner_of_the_directory(run):
    run.configure([], {"training.steps": 2})
    check_success(run_farpipe("train", run.config_path, "--output", run.output_directory))
    state_directory = run.output_directory / "state"
    for path in [state_directory, *state_directory.rglob("*")]:
        os.chown(path, 65534, 65533)
    check_success(run_farpipe("pin", run.output_directory, "--step", 2))
    assert any(state_directory.glob("pins/2-*"))
    owners = {(path.stat().st_uid, path.stat().st_gid) for path in state_directory.rglob("*")}
    assert owners == {(65534, 65533)}


@pytest.mark.parametrize("pattern", ["*/train*.bin", "*/train.bin"])
def test_data_pattern_refuses_an_unreadable_directory(public_directory, pattern):
    run = LaunchedRun(public_directory)
    run.configure([], {"data.train": [f"sources/{pattern}"]})
    shutil.copy(BINARY, public_directory / "farpipe")
    public_directory.chmod(0o777)
    for name, mode in (("public", 0o755), ("private", 0o755), ("lost+found", 0)):
        directory = public_directory / "sources" / name
        directory.mkdir(parents=True)
        shutil.copy(public_directory / "train.bin", directory)
        directory.chmod(mode)
    identity = {"user": UNPRIVILEGED_ID} if os.geteuid() == 0 else {}

    def check_training():
        return subprocess.run(
            [public_directory / "farpipe", "train", run.config_path, "--dry-run", "--threads=1",
             "--output", run.output_directory],
            capture_output=True, text=True, timeout=TIMEOUT_SECONDS, **identity)

    check_success(check_training())
    (public_directory / "sources/private").chmod(0)
    result = check_training()
    assert result.returncode == 1 and "sources/private: Permission denied" in result.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("user_id", [0, UNPRIVILEGED_ID - 1])
def test_the_worker_can_add_to_the_pins_of_another_user(public_directory, user_id):
    run = LaunchedRun(public_directory)
    run.configure([], {"training.steps": 2})
    check_success(run_farpipe("train", run.config_path, "--output", run.output_directory))
    binary_path = shutil.copy(BINARY, public_directory)
    for path in [public_directory, *public_directory.rglob("*")]:
        os.chown(path, UNPRIVILEGED_ID, UNPRIVILEGED_ID)
    state_directory = run.output_directory / "state"
    os.chown(state_directory, 0, UNPRIVILEGED_ID)
    state_directory.chmod(0o2770)
    public_directory.chmod(0o750)
    for step, user in [(1, user_id), (2, UNPRIVILEGED_ID)]:
        check_success(subprocess.run(
            [binary_path, "pin", state_directory, f"--step={step}"], capture_output=True, text=True,
            timeout=TIMEOUT_SECONDS, user=user, group=UNPRIVILEGED_ID, extra_groups=[],
            umask=0o022))
    assert len(list(state_directory.glob("pins/*"))) == 2
