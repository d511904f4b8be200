"""`export` writes to new volumes, and to mounts of object storage."""

import fcntl
import os
import signal
import subprocess

import pytest

import test_initial_weights
from launched_run import BINARY
from trained_run import export_model

directory = test_initial_weights.directory

BUCKET_MOUNT_SOURCE = """
#include <errno.h>
int rename() { errno = ENOSYS; return -1; }
int chmod() { errno = EPERM; return -1; }
int fchmodat() { errno = EPERM; return -1; }
"""
# Kills the process at its first fsync, unless the variable is empty. Every process ID is 1.
CONTAINER_SOURCE = """
#include <signal.h>
#include <stdlib.h>
int getpid() { return 1; }
int fsync() { return *getenv("IS_KILLED") ? raise(SIGKILL) : 0; }
"""


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir() if path.is_file()}


@pytest.mark.parametrize("can_rename", [True, False])
@pytest.mark.parametrize("existing_path", ["", "model", "model/lost+found"])
def test_export_is_complete_and_private(directory, tmp_path, monkeypatch, can_rename,
                                        existing_path):
    mount = tmp_path / "mount"
    (mount / existing_path).mkdir(parents=True)
    if not can_rename:
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", tmp_path / "mount.so", "-"],
                       input=BUCKET_MOUNT_SOURCE.encode(), check=True)
        monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "mount.so"))
    export = export_model(directory / "run", mount / "model")
    assert read_files(export) == read_files(directory / "export")
    assert {path for path in mount.rglob("*") if path.is_dir()} == {
        export, mount / (existing_path or "model")}
    assert all(path.stat().st_mode & 0o007 == 0 for path in export.iterdir() if path.is_file())


@pytest.mark.parametrize("existing_path", ["", "model/lost+found"])
def test_export_replaces_a_killed_one(directory, tmp_path, existing_path):
    mount = tmp_path / "mount"
    (mount / existing_path).mkdir(parents=True)
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", tmp_path / "container.so", "-"],
                   input=CONTAINER_SOURCE.encode(), check=True)
    for is_killed, expected_code in [("1", -signal.SIGKILL), ("", 0)]:
        result = subprocess.run(
            [BINARY, "export", directory / "run", "--output", mount / "model"],
            env={**os.environ, "LD_PRELOAD": tmp_path / "container.so", "IS_KILLED": is_killed})
        assert result.returncode == expected_code
        assert len(list(mount.rglob("*.tmp"))) == bool(is_killed)
    assert read_files(mount / "model") == read_files(directory / "export")


def test_export_keeps_the_directory_of_a_running_one(directory, tmp_path):
    other = tmp_path / "model.0123456789abcdef.tmp"
    other.mkdir()
    descriptor = os.open(other, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    export_model(directory / "run", tmp_path / "model")
    os.close(descriptor)
    assert other.exists()
