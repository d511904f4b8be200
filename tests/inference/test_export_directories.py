"""`export` writes to new volumes, and to mounts of object storage."""

import subprocess

import pytest

import test_initial_weights
from trained_run import export_model

directory = test_initial_weights.directory

BUCKET_MOUNT_SOURCE = """
#include <errno.h>
int rename() { errno = ENOSYS; return -1; }
int chmod() { errno = EPERM; return -1; }
int fchmodat() { errno = EPERM; return -1; }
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
