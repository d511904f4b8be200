"""Finds the files of the runs in a state directory or an output directory (docs/formats.md).

A negative `run_index` counts from the current run, as in a list.
"""

import json
import pathlib
import re

RECORD_NAMES = ["record.json", "record.backup.json"]


def list_run_directories(directory):
    """Returns runs/INDEX-RUN_ID of each run that has a record, in the order of the history."""
    paths = [path for path in pathlib.Path(directory).glob("runs/*-*")
             if re.fullmatch(r"\d+-[0-9a-f]{32}", path.name)
             and any((path / name).exists() for name in RECORD_NAMES)]
    return sorted(paths, key=lambda path: int(path.name.split("-")[0]))


def get_run_directory(directory, run_index=-1):
    return list_run_directories(directory)[run_index]


def read_history(directory):
    """Returns the record of each run: run_id, definition, parent_index, fork_step and so on."""
    return [json.loads(next(path / name for name in RECORD_NAMES if (path / name).exists())
                       .read_text())
            for path in list_run_directories(directory)]


def has_fork(directory, run_count=2):
    """Whether the directory has that many runs, and its top-level reports describe the last."""
    history = read_history(directory)
    if len(history) < run_count:
        return False
    try:
        return json.loads((directory / "run.json").read_text())["run_id"] == history[-1]["run_id"]
    except FileNotFoundError:
        return True


def get_commit_directory(directory, run_index=-1):
    """The log of a fork also has the commits that it inherits."""
    return get_run_directory(directory, run_index) / "commits"


def remove_log_copies(directory):
    """Leaves every log below `directory` without second copies, as releases before 0.4.0 did."""
    for path in [*directory.rglob("commit_copies/*"), *directory.rglob("commits.backup")]:
        path.unlink()


def get_checkpoint_directory(directory, run_index=-1):
    """It has only the steps that the run computed itself."""
    return get_run_directory(directory, run_index) / "checkpoints"


def find_computing_run(history, run_index, step):
    while run_index > 0 and history[run_index]["fork_step"] >= step:
        run_index = history[run_index]["parent_index"]
    return run_index


def list_checkpoint_paths(directory, step=None, stage=None, run_index=-1):
    """Returns the checkpoints in the lineage of one run, by name; of all runs for None.

    `directory` is a state directory, or an output directory with state directories in it.
    """
    directory = pathlib.Path(directory)
    name_pattern = "step{}-stage{}-*.checkpoint".format("*" if step is None else f"{step:09}",
                                                        "*" if stage is None else stage)
    paths = []
    for state_directory in [directory, directory / "state", *sorted(directory.glob("workers/*"))]:
        history = read_history(state_directory)
        for path in state_directory.glob(f"runs/*/checkpoints/{name_pattern}"):
            owner_index = int(path.parent.parent.name.split("-")[0])
            path_step = int(re.match(r"step(\d+)", path.name)[1])
            if run_index is None or owner_index == find_computing_run(
                    history, run_index % max(len(history), 1), path_step):
                paths.append(path)
    return sorted(paths, key=lambda path: (path.name, path))
