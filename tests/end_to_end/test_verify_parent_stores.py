"""Verifies state directories together with the directories of their earlier runs."""

from fork_helpers import WorkerGroup
from launched_run import ENDLESS_RUN, FIXED_STAGES, check_success, run_farpipe
from run_layout import get_run_directory


def test_store_of_an_earlier_fork_is_no_violation(run):
    workers = WorkerGroup(run, {**ENDLESS_RUN, **FIXED_STAGES})
    workers.start("first", 0)
    workers.start("last", 1)
    workers.wait_for_step("first", 3)
    for run_count, learning_rate in [(2, 0.01), (3, 0.005)]:
        fork_step = workers.fork("first", {"optimizer.learning_rate": learning_rate})
        for name in workers.processes:
            workers.wait_for_step(name, fork_step + 3, run_count)
    check_success(workers.query("stop", "first"))
    workers.wait_for_exit()

    first, last = map(workers.get_directory, ["first", "last"])
    check_success(run_farpipe("verify", first, last, get_run_directory(first, 0)))
    check_success(run_farpipe("verify", get_run_directory(first, 1), get_run_directory(last, 1)))
    result = run_farpipe("verify", first, last, get_run_directory(first, 1))
    assert result.returncode == 0, result.stdout
    assert "count only the events of run 2" in result.stdout
