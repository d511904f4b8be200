"""`verify` on the directory of a worker whose commit log is slower than its commits.jsonl."""

import time

from known_bugs import expect_failure
from launched_run import ENDLESS_RUN, read_json_lines, run_farpipe, wait_until
from test_mirroring import machines  # noqa: F401


def test_verify_accepts_a_pending_log_append(run, machines):  # noqa: F811
    machines.configure(ENDLESS_RUN)
    machines.start_workers("a0", "a1", "a1x")
    machines.wait_for_step("a1x", 10)
    directory = run.get_worker_directory("a1x")
    machines.faults.set_rules("write a1x/commits/ delay 8000")
    step = len(read_json_lines(directory / "commits.jsonl"))
    # A fixed worker may write no further line until the append ends.
    deadline = time.monotonic() + 4
    wait_until(lambda: len(read_json_lines(directory / "commits.jsonl")) > step + 2
               or time.monotonic() > deadline, "commits.jsonl has 3 more lines, or 4 s have passed")
    result = run_farpipe("verify", directory)
    with expect_failure("M123", is_deterministic=False):
        assert result.returncode == 0, result.stdout + result.stderr
