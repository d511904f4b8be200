"""`export` of the newest step, while a fork abandons that step."""

import os
from unittest import mock

from launched_run import TIMEOUT_SECONDS, check_success, run_farpipe, wait_until
from run_layout import list_checkpoint_paths


def test_export_selects_the_newest_step_again_after_a_fork(run, faults):
    """The first listing has the log of step 10, but not all of its checkpoints, as in a cluster."""
    run.configure([], {"training.steps": 10})
    directory = run.directory / "train"
    check_success(run_farpipe("train", run.config_path, "--output", directory, "--threads", 1))
    list_checkpoint_paths(directory, 10, 2)[0].unlink()
    faults.set_rules("read checkpoints/step000000010 block 1")
    log_path = run.directory / "export.log"
    export = run.start_process(["export", directory, "--output", run.directory / "model"], log_path)
    wait_until(lambda: faults.has_blocked(1), "export lists the checkpoints", [export])
    with mock.patch.dict(os.environ, {"DISK_FAULT_FILE": os.devnull}):
        check_success(run_farpipe("fork", directory, "--fork-at", 5, "--set", "training.steps=20"))
    faults.set_rules()
    exit_status = export.wait(TIMEOUT_SECONDS)
    assert exit_status == 0, log_path.read_text()
