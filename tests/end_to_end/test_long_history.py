"""A400: histories that exceed the sockets' buffers and the limit of a frame."""

import json

from fork_helpers import read_runs
from launched_run import ENDLESS_RUN, FIXED_STAGES, generate_tokens, write_shard
from worker_cluster import FixedAddressGroup

STAGES = {"a": 0, "b": 1}
FILE_COUNT = 400


def test_workers_with_a_history_of_megabytes_fork_restart_and_join(run):
    corpus_directory = run.directory.joinpath(*["d" * 250] * 6)
    corpus_directory.mkdir(parents=True)
    paths = [corpus_directory / f"{index}.bin" for index in range(FILE_COUNT)]
    for index, path in enumerate(paths):
        write_shard(path, generate_tokens(200, index + 10))
    group = FixedAddressGroup(run, {**ENDLESS_RUN, **FIXED_STAGES}, names=STAGES)
    group.start_workers(STAGES)
    group.wait_for_step("b", 2)
    fork_config_path = run.directory / "fork.toml"
    fork_config_path.write_text(f"data.train = {json.dumps(list(map(str, paths)))}\n")

    step = group.fork("a", {}, fork_config_path)
    group.wait_for_step("b", step + 2, run_count=2)
    step = group.fork("a", {"optimizer.learning_rate": 0.001})
    group.wait_for_step("b", step + 2, run_count=3)
    assert len(json.dumps(read_runs(group.get_directory("b")))) > 1 << 20

    group.kill("b")
    group.start("b", 1)
    group.start("c", 1)
    group.wait_for_step("c", len(group.read_commits("a")) + 5, run_count=3)
