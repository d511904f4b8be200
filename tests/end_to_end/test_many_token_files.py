"""The reads and descriptors that many token files cost."""

import os
import pathlib
import re

from fork_helpers import train
from launched_run import ENDLESS_RUN, check_success, generate_tokens, write_shard
from worker_cluster import FixedAddressGroup

SHARD_SETTINGS = {"data.train": ["shards/train_*.bin"], "data.validation": ["shards/val_*.bin"]}


def write_equal_sized_shards(run, file_count):
    """Writes `file_count` training files and as many validation files."""
    (run.directory / "shards").mkdir(exist_ok=True)
    for index in range(2 * file_count):
        write_shard(run.directory / f"shards/{['train', 'val'][index % 2]}_{index:04}.bin",
                    generate_tokens(200, seed=index))


def count_read_calls():
    """Includes those of the child processes that have been waited for."""
    return int(re.search(r"syscr: (\d+)", pathlib.Path("/proc/self/io").read_text())[1])


def test_reads_at_a_start_are_linear_in_the_token_files(run):
    def count_training_reads(file_count):
        write_equal_sized_shards(run, file_count)
        earlier_count = count_read_calls()
        check_success(train(run, f"train_{file_count}"))
        return count_read_calls() - earlier_count

    run.configure([], {**SHARD_SETTINGS, "training.steps": 1})
    small_count, large_count = count_training_reads(50), count_training_reads(200)
    assert small_count > 100
    assert large_count <= 2 * 4 * small_count


def test_worker_holds_fewer_descriptors_than_token_files(run):
    write_equal_sized_shards(run, 300)
    group = FixedAddressGroup(run, {**SHARD_SETTINGS, **ENDLESS_RUN}, "ab")
    group.start_workers({"a": 0, "b": 1})
    group.wait_for_step("a", 1)
    assert len(os.listdir(f"/proc/{group.processes['a'].pid}/fd")) < 600
