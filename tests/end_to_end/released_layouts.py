"""Directories of release 0.3.1 with forks, a rollback and pins, in fixtures/layouts/.

To write the archives, run this file with FARPIPE_BINARY naming that release. Run 0 has 30 steps, of
which 10 and 25 are pinned. Run 1 rolls back to step 20 and ends at 35. Run 2 continues it up to 45,
and is killed: during the switch to it, or before its step 40.
"""

import json
import os
import pathlib
import shutil
import tarfile
import tempfile

from disk_faults import DiskFaults
from fork_helpers import read_commits
from launched_run import LaunchedRun, check_success, create_workers, run_farpipe, wait_until
from released_runs import FIXTURE_DIRECTORY, SMALL_MODEL
from worker_cluster import FixedAddressGroup

SETTINGS = {**SMALL_MODEL, "model.hidden_size": 8, "model.intermediate_size": 8,
            "model.num_attention_heads": 1, "compression.rank": 4, "training.precision": "bf16",
            "training.steps": 30, "checkpoint.snapshot_every": 5, "checkpoint.keep_snapshots": 1000}
FORKS = [["--fork-at=20", "--set=training.seed=2", "--set=training.steps=35"],
         ["--fork-at=35", "--set=training.seed=2", "--set=training.steps=45"]]
STAGES = {"a": 0, "b": 1}
# The command and the fault rule that ends run 2.
LAYOUTS = {"workers": ("worker", "create step000000040 kill 0"),
           "launch": ("launch", "create step000000040 kill 0"),
           "train": ("train", "create step000000040 kill 0"),
           "train-archiving": ("train", "rename state/parents/1.moving/commits kill 0"),
           "train-switching": ("train", "rename state/commits/ kill 0"),
           "train-recording": ("train", "rename state/forks.json kill 0")}


def get_archive_path(name):
    return FIXTURE_DIRECTORY / "layouts" / f"{name}-0.3.1.tar.xz"


def extract_layout(name, directory):
    """Returns the commits that each run has once it is finished."""
    with tarfile.open(get_archive_path(name)) as archive:
        archive.extractall(directory)
    return json.loads((directory / "expected.json").read_text())


def write_archive(run, name):
    command, rule = LAYOUTS[name]
    group = FixedAddressGroup(run, SETTINGS, names="ab")
    run.configure(create_workers([1, 1]), SETTINGS)
    output = run.output_directory
    directories = [*map(group.get_directory, STAGES)] if command == "worker" else [output]
    faults = DiskFaults(run.directory)

    def run_to_end(*arguments):
        if command != "worker":
            return run_farpipe(command, run.config_path, "--output", output, "--threads", 1,
                               *(["--no-pin", "--no-restart"] if command == "launch" else []),
                               *arguments)
        group.start_workers(STAGES, *arguments)
        if faults.rule_path.exists():  # A stage whose neighbour was killed waits.
            wait_until(lambda: any(process.poll() for process in group.processes.values()),
                       "a worker is killed")
            return group.kill(*STAGES)
        assert group.wait_for_exit() == [0, 0]

    expected = []
    for index, arguments in enumerate([[], FORKS[0]]):
        run_to_end(*arguments)
        expected.append(read_commits(directories[0]))
        if index == 0:
            check_success(run_farpipe("pin", *directories, "--step", "10,25"))
    faults.set_rules(rule)
    with faults.patch_environment():
        run_to_end(*FORKS[1])
    faults.rule_path.unlink()
    assert len(read_commits(directories[0])) < 40
    killed = shutil.copytree(output, run.directory / "killed", copy_function=link_checkpoint)
    run_to_end(*FORKS[1])
    expected.append(read_commits(directories[0]))
    assert list(map(len, expected)) == [30, 35, 45]
    (run.directory / "expected.json").write_text(json.dumps(expected))

    def filter_entry(entry):
        return None if pathlib.Path(entry.name).name in ("secret", "output.log") else entry

    with tarfile.open(get_archive_path(name), "w:xz") as archive:
        archive.add(killed, output.name, filter=filter_entry)
        for entry in ["config.toml", "train.bin", "val.bin", "expected.json"]:
            archive.add(run.directory / entry, entry)


def link_checkpoint(source, target):
    """Keeps the hard links between the checkpoints of the runs."""
    copy_file = os.link if source.endswith(".checkpoint") else shutil.copy
    copy_file(source, target)


if __name__ == "__main__":
    for layout_name in LAYOUTS:
        get_archive_path(layout_name).parent.mkdir(exist_ok=True)
        with tempfile.TemporaryDirectory() as temporary_directory:
            write_archive(LaunchedRun(pathlib.Path(temporary_directory)), layout_name)
