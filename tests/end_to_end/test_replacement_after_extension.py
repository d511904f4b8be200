"""A replacement must be able to join a run with the settings that its other workers use."""

import shutil

from fork_helpers import fork_directory
from launched_run import FIXED_STAGES, create_workers, wait_until


def test_empty_worker_joins_a_run_that_a_fork_has_extended(run):
    run.configure(create_workers([2, 1, 1]), {**FIXED_STAGES, "checkpoint.keep_snapshots": 10000})
    assert run.launch() == 0
    arguments = ["--set", "training.steps=10000"]
    fork_directory(run.output_directory, 30, {"training.steps": 10000})
    launcher = run.start_launch(*arguments)
    wait_until(lambda: len(run.read_commits()) >= 35, "the fork has committed five steps")
    launcher.terminate()
    launcher.wait()
    assert "can retain at most" not in run.log_path.read_text()
    shutil.rmtree(run.get_worker_directory("s0b"))
    run.start_launch(*arguments)
    wait_until(lambda: run.read_events("s0b", "update")
               or "can retain at most" in run.log_path.read_text(), "s0b computes or is refused")
    assert run.read_events("s0b", "update")
