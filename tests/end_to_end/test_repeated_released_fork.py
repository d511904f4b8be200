"""F406: a fork of release 0.3.0 counts as made, although this release gives it another ID.

To write the archive in fixtures/rollbacks/, run this file with FARPIPE_BINARY naming 0.3.0.
"""

import pathlib
import tarfile
import tempfile

from fork_helpers import fork_directory, read_commits, run_fork
from launched_run import LaunchedRun, check_success, run_farpipe
from released_runs import FIXTURE_DIRECTORY, configure_run

ARCHIVE_PATH = FIXTURE_DIRECTORY / "rollbacks" / "adamw-fork-0.3.0.tar.xz"
FORK_SETTINGS = {"optimizer.name": "adamw", "optimizer.learning_rate": 0.001}


def write_archive(run):
    configure_run(run, {"training.steps": 12, "checkpoint.snapshot_every": 10,
                        "optimizer.name": "muon"})
    arguments = ["train", run.config_path, "--output", run.directory / "output", "--threads", 1]
    check_success(run_farpipe(*arguments))
    check_success(run_farpipe(*arguments, "--fork-at=10", "--set=optimizer.name=adamw",
                              "--set=optimizer.learning_rate=0.001"))
    with tarfile.open(ARCHIVE_PATH, "w:xz") as archive:
        for name in ["config.toml", "train.bin", "val.bin", "output"]:
            archive.add(run.directory / name, name)


def test_repeating_a_released_fork_to_adamw_needs_force(tmp_path):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path)
    output = tmp_path / "output"
    result = run_fork(output, 10, FORK_SETTINGS)
    assert result.returncode == 1 and "has taken effect before" in result.stderr, result
    assert len(read_commits(output)) == 12
    fork_directory(output, 10, {**FORK_SETTINGS, "optimizer.learning_rate": 0.002}, ["--dry-run"])
    fork_directory(output, 10, FORK_SETTINGS, ["--force"])
    assert len(read_commits(output)) == 10


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        write_archive(LaunchedRun(pathlib.Path(directory)))
