"""Forked and pinned runs that a released build wrote, one archive per command in fixtures/forks/.

Run this file as released_runs.py describes. Each run has steps 10 and 30 pinned, and is then rolled
back to step 20 with other weights of its two sources, and extended from step 35.
"""

import os
import pathlib
import sys
import tarfile
import tempfile

from launched_run import (LaunchedRun, check_success, create_workers, generate_tokens, run_farpipe,
                          write_shard)
from released_runs import FIXTURE_DIRECTORY, SMALL_MODEL

FORK_DIRECTORY = FIXTURE_DIRECTORY / "forks"
SETTINGS = {**SMALL_MODEL, "training.precision": "bf16", "checkpoint.snapshot_every": 10,
            "model.hidden_size": 8, "model.intermediate_size": 8, "compression.rank": 4,
            "model.num_attention_heads": 1, "runtime.replay_delay_ms": 500,
            "data.train": ["train.bin", "other.bin"], "data.train_weights": [3, 1]}
FIRST_FORK = ["--fork-at=20", "--set=data.train_weights=[1, 3]", "--set=training.steps=35"]
SECOND_FORK = ["--fork-at=35", "--set=data.train_weights=[1, 3]", "--set=training.steps=38"]


def write_archive(path, directory, command):
    run = LaunchedRun(directory)
    write_shard(directory / "other.bin", generate_tokens(5000, seed=3))
    run.configure(create_workers([1, 1]), SETTINGS)
    arguments = [command, run.config_path, "--output", directory / "output", "--threads", 1]
    check_success(run_farpipe(*arguments))
    check_success(run_farpipe("pin", directory / "output", "--step", "10,30"))
    for fork in [FIRST_FORK, SECOND_FORK]:
        check_success(run_farpipe(*arguments, *fork))

    def filter_entry(entry):
        name = os.path.basename(entry.name)
        return None if name in ("secret", "output.log", "events.jsonl") else entry

    with tarfile.open(path, "w:xz") as archive:
        for name in ["config.toml", "train.bin", "other.bin", "val.bin", "output"]:
            archive.add(directory / name, name, filter=filter_entry)


if __name__ == "__main__":
    FORK_DIRECTORY.mkdir(exist_ok=True)
    for command in ["train", "launch"]:
        with tempfile.TemporaryDirectory() as directory:
            write_archive(FORK_DIRECTORY / f"{command}-{sys.argv[1]}.tar.xz",
                          pathlib.Path(directory), command)
