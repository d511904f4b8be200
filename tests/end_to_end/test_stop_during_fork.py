"""A `stop` that arrives between the checks of a `fork` and its switch."""

import json
import re

from launched_run import (ENDLESS_RUN, TIMEOUT_SECONDS, check_success, generate_tokens, wait_until,
                          write_shard)
from test_mirroring import machines  # noqa: F401

WORKER_NAMES = ["a0", "a0x", "a0y", "a1", "a1x"]


def test_every_worker_logs_the_commit_of_a_stop(run, machines):  # noqa: F811
    machines.configure({**ENDLESS_RUN, "checkpoint.snapshot_every": 10,
                        "runtime.disk_timeout_ms": 600000})
    machines.start_workers(*WORKER_NAMES)
    machines.wait_for_step("a0y", 20)
    write_shard(run.directory / "other.bin", generate_tokens(10000, seed=3))
    check_rule = "read other.bin block 1"
    machines.faults.set_rules(check_rule)
    fork_log_path = run.directory / "fork.log"
    # Only the workers have the faults, so the command reaches their checks.
    fork = run.start_process(
        ["fork", machines.get_address("a1"), "--secret-file", machines.secret_path, "--fork-at", 10,
         "--set", f'data.train=["{run.directory}/other.bin"]',
         "--set", f'data.validation=["{run.directory}/val.bin"]', "--force"], fork_log_path)
    wait_until(lambda: machines.faults.has_blocked(1), "the workers check the fork")

    # The others commit without a0y, which then has records left to append.
    log_directory = max(run.get_worker_directory("a0y").rglob("commits"))
    log_rule = f"write {log_directory.relative_to(run.directory)}/ block 2"
    machines.faults.set_rules(check_rule, log_rule)
    wait_until(lambda: machines.faults.has_blocked(2), "a0y appends to its log")
    status = json.loads(machines.run_client("status", machines.get_address("a0"), "--json").stdout)
    machines.wait_for_step("a0", status["last_commit"]["step"] + 3)
    result = check_success(machines.run_client("stop", machines.get_address("a0")))
    stop_step = int(re.search(r"after step (\d+)", result.stdout)[1])

    # The fork's second round reaches a0y, which has the data, while it waits for its append.
    machines.faults.set_rules(log_rule)
    assert fork.wait(TIMEOUT_SECONDS) == 1
    assert "no worker accepted the fork" in fork_log_path.read_text()
    machines.faults.set_rules()
    assert machines.processes["a0y"].wait(TIMEOUT_SECONDS) == 3
    status = machines.run_client("status", run.get_worker_directory("a0y"), "--json")
    assert json.loads(status.stdout)["last_commit"]["step"] >= stop_step
