"""A `stop` that arrives between the checks of a `fork` and its switch."""

import json
import os
import re
import time

import pytest
from known_bugs import expect_failure
from launched_run import ENDLESS_RUN, TIMEOUT_SECONDS, generate_tokens, write_shard
from test_mirroring import machines  # noqa: F401

WORKER_NAMES = ["a0", "a0x", "a1", "a1x", "a1y"]


@pytest.mark.skipif(not os.environ.get("FARPIPE_LONG_TESTS"),
                    reason="depends on timing; set FARPIPE_LONG_TESTS=1")
def test_every_worker_logs_the_commit_of_a_stop(run, machines):  # noqa: F811
    machines.configure({**ENDLESS_RUN, "checkpoint.snapshot_every": 10})
    machines.start_workers(*WORKER_NAMES)
    machines.wait_for_step("a1y", 20)
    write_shard(run.directory / "other.bin", generate_tokens(10000, seed=3))
    # Waits for the workers' peer discovery, which would delay both commands.
    machines.run_client("fork", machines.get_address("a1"), "--dry-run")
    # The delays widen the race: the fork's checks end while a1y has records left to append.
    machines.faults.set_rules("read other.bin delay 150", "write a1y/commits/ delay 1000")
    fork = run.start_process(
        ["fork", machines.get_address("a1"), "--secret-file", machines.secret_path, "--fork-at", 10,
         "--set", f'data.train=["{run.directory}/other.bin"]',
         "--set", f'data.validation=["{run.directory}/val.bin"]'], run.directory / "fork.log")
    time.sleep(1.1)
    result = machines.run_client("stop", machines.get_address("a0"))
    if fork.wait(TIMEOUT_SECONDS) == 0:
        return  # The fork preceded the stop.
    stop_step = int(re.search(r"after step (\d+)", result.stdout)[1])
    assert machines.processes["a1y"].wait(TIMEOUT_SECONDS) == 3
    status = machines.run_client("status", run.get_worker_directory("a1y"), "--json")
    logged_step = json.loads(status.stdout)["last_commit"]["step"]
    with expect_failure("F123", is_deterministic=False):
        assert logged_step >= stop_step, f"a1y logged step {logged_step}, expected {stop_step}"
