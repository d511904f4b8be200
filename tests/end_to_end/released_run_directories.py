"""Directories that commit 074dfce0 wrote, in fixtures/run_directories/.

That commit introduced runs/ and inputs/. To write the archives, run this file with FARPIPE_BINARY
naming its program. Run 0 has 30 steps, of which 10 and 25 are pinned. Run 1 rolls back to step 20
with other data, and ends at 35. Run 2 extends it to 45, and is killed before its step 40. The side
branch is the unstarted result of `fork --output` for run 2.
"""

import contextlib
import json
import pathlib
import shutil
import tarfile
import tempfile

from disk_faults import DiskFaults
from fork_helpers import fork_directory, read_commits
from launched_run import (LaunchedRun, check_success, create_workers, generate_tokens, run_farpipe,
                          wait_until, write_shard)
from released_layouts import SETTINGS, STAGES, link_checkpoint
from released_runs import FIXTURE_DIRECTORY
from worker_cluster import FixedAddressGroup

# A fork records absolute paths, and these are valid wherever the working directory is.
DATA_FORK = {"data.train": ["/proc/self/cwd/train.bin", "/proc/self/cwd/other.bin"],
             "data.train_weights": [1, 3], "data.validation": ["/proc/self/cwd/val.bin"],
             "training.steps": 35}
COMMANDS = {"train": "train", "launch": "launch", "workers": "worker", "side_branch": "train"}


def get_archive_path(name):
    return FIXTURE_DIRECTORY / "run_directories" / f"{name}-074dfce0.tar.xz"


class StoredRun:
    """Needs the directory of `run` as the working directory."""

    def __init__(self, run, name):
        self.run, self.name, self.command = run, name, COMMANDS[name]
        self.group = FixedAddressGroup(run, SETTINGS, names=STAGES)
        run.configure(create_workers([1, 1]), SETTINGS)
        self.directories = ([*map(self.group.get_directory, STAGES)] if self.command == "worker"
                            else [run.output_directory])

    def extract_archive(self):
        """Returns the commits that each run has once it is finished."""
        with tarfile.open(get_archive_path(self.name)) as archive:
            archive.extractall(self.run.directory)
        return json.loads((self.run.directory / "expected.json").read_text())

    def run_command(self):
        return run_farpipe(self.command, self.run.config_path, "--output", self.directories[0],
                           "--threads", 1,
                           *(["--no-pin", "--no-restart"] if self.command == "launch" else []))

    def finish_run(self):
        """Returns the commits."""
        if self.command == "worker":
            self.group.start_workers(STAGES)
            assert self.group.wait_for_exit() == [0, 0]
        else:
            check_success(self.run_command())
        return read_commits(self.directories[0])

    def fork_run(self, step, settings):
        if self.command == "worker":
            self.group.fork_paused(STAGES, settings, "--fork-at", step)
        else:
            fork_directory(self.directories[0], step, settings)

    def run_until_killed(self):
        faults = DiskFaults(self.run.directory)
        faults.set_rules("create step000000040 kill 0")
        with faults.patch_environment():
            if self.command != "worker":
                return self.run_command()
            self.group.start_workers(STAGES)
        wait_until(lambda: any(process.poll() for process in self.group.processes.values()),
                   "a worker is killed")
        self.group.kill(*STAGES)

    def write_archive(self):
        directory, output = self.run.directory, self.run.output_directory
        write_shard(directory / "other.bin", generate_tokens(2000, seed=3))
        expected = [self.finish_run()]
        check_success(run_farpipe("pin", *self.directories, "--step", "10,25"))
        self.fork_run(20, DATA_FORK)
        expected.append(self.finish_run())
        if self.name == "side_branch":
            source = output.rename(directory / "source")
            fork_directory(source, 35, {"training.steps": 45}, ["--output", output])
        else:
            self.fork_run(35, {"training.steps": 45})
            self.run_until_killed()
            assert 35 < len(read_commits(self.directories[0])) < 40
        stored = shutil.copytree(output, directory / "stored", copy_function=link_checkpoint)
        expected.append(self.finish_run())
        self.fork_run(40, {"training.seed": 2})
        expected.append(self.finish_run())
        assert list(map(len, expected)) == [30, 35, 45, 45]
        (directory / "expected.json").write_text(json.dumps(expected))

        def filter_entry(entry):
            return None if pathlib.Path(entry.name).name in ("secret", "output.log") else entry

        with tarfile.open(get_archive_path(self.name), "w:xz") as archive:
            archive.add(stored, output.name, filter=filter_entry)
            for entry in ["config.toml", "train.bin", "other.bin", "val.bin", "expected.json"]:
                archive.add(directory / entry, entry)


if __name__ == "__main__":
    for stored_name in COMMANDS:
        get_archive_path(stored_name).parent.mkdir(exist_ok=True)
        with tempfile.TemporaryDirectory() as path, contextlib.chdir(path):
            StoredRun(LaunchedRun(pathlib.Path(path)), stored_name).write_archive()
