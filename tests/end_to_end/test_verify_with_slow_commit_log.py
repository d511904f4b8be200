"""`verify` on the directory of a worker whose commit log is slower than its commits.jsonl."""

from launched_run import ENDLESS_RUN, read_json_lines, run_farpipe, wait_until
from test_mirroring import machines  # noqa: F401


def test_verify_accepts_a_pending_log_append(run, machines):  # noqa: F811
    machines.configure(ENDLESS_RUN)
    machines.start_workers("a0", "a1", "a1x")
    machines.wait_for_step("a1x", 10)
    directory = run.get_worker_directory("a1x")
    machines.faults.set_rules("write a1x/commits/ delay 8000")
    step = len(read_json_lines(directory / "commits.jsonl"))
    wait_until(lambda: len(read_json_lines(directory / "commits.jsonl")) > step + 2,
               "commits.jsonl has 3 more lines")
    result = run_farpipe("verify", directory)
    assert result.returncode == 0, result.stdout + result.stderr
