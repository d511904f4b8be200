"""Two workers of release 0.3.1 after a fork from text to chats, in ARCHIVE_PATH.

Run this file as released_runs.py describes. The fork starts at step 10 and ends at step 20. Worker
b has no token files, so its record of the tokenizer is that from before the fork.
"""

import pathlib
import tarfile
import tempfile

from launched_run import ENDLESS_RUN, FIXED_STAGES, LaunchedRun
from released_runs import FIXTURE_DIRECTORY
from tokenizer_corpora import write_chat_corpus, write_text_corpus
from worker_cluster import FixedAddressGroup

ARCHIVE_PATH = FIXTURE_DIRECTORY / "tokenizers" / "workers-0.3.1.tar.xz"
SETTINGS = {**ENDLESS_RUN, **FIXED_STAGES, "model.hidden_size": 8, "model.intermediate_size": 8,
            "model.num_attention_heads": 1, "compression.rank": 4, "checkpoint.keep_last": 1,
            "checkpoint.snapshot_every": 10, "checkpoint.keep_snapshots": 1000}


def start_workers(group):
    group.start("a", 0, join="ab")
    group.start("b", 1, join="ab", site="west")


def filter_entry(entry):
    names = set(pathlib.PurePath(entry.name).parts)
    return None if names & {"parents", "events.jsonl", "tensorboard", "data_index"} else entry


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        run = LaunchedRun(pathlib.Path(directory))
        group = FixedAddressGroup(run, {**write_text_corpus(run.directory), **SETTINGS})
        start_workers(group)
        group.wait_for_step("b", 12)
        group.fork("a", {**write_chat_corpus(run.directory), "training.steps": 20}, "--fork-at", 10)
        assert group.wait_for_exit() == [0, 0]
        with tarfile.open(ARCHIVE_PATH, "w:xz") as archive:
            archive.add(run.output_directory, run.output_directory.name, filter=filter_entry)
