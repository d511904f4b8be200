"""Evaluates state directories of which one has missed a fork to other validation data."""

import json

from fork_helpers import WorkerGroup, evaluate
from launched_run import ENDLESS_RUN, FIXED_STAGES, check_success, run_farpipe, write_shard


def test_stale_first_directory_does_not_select_the_validation_data(run):
    write_shard(run.directory / "new_val.bin", [index % 5 for index in range(2000)])
    workers = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES, "training.validate_every": 1})
    for name, stage in [("stale", 0), ("first", 0), ("last", 1)]:
        workers.start(name, stage)
    for name in workers.processes:
        workers.wait_for_step(name, 3)
    fork_step = workers.fork("first", {"optimizer.learning_rate": 0.01})
    for name in workers.processes:
        workers.wait_for_step(name, fork_step + 3, run_count=2)
    workers.kill("stale")
    workers.wait_for_step("first", len(workers.read_commits("first")) + 3, run_count=2)
    fork_step = workers.fork("first", {"data.validation": [str(run.directory / "new_val.bin")]})
    for name in workers.processes:
        workers.wait_for_step(name, fork_step + 3, run_count=3)
    check_success(workers.query("stop", "first"))
    workers.wait_for_exit()

    stale, first, last = map(workers.get_directory, ["stale", "first", "last"])
    expected = evaluate(stale, first, last, "--data", run.directory / "new_val.bin")
    assert expected["loss"] == workers.read_commits("first")[expected["step"] - 1][
        "validation_loss"]
    result = run_farpipe("evaluate", first, last, stale)
    assert result.returncode == 1 or json.loads(result.stdout) == expected
    result = run_farpipe("evaluate", stale, first, last)
    assert result.returncode == 1 or json.loads(result.stdout) == expected
    assert evaluate(stale, first, last) == evaluate(first, last, stale) == expected
