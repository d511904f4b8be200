"""Which checkpoints are saved and kept: the history, pins, changed settings, commit intervals."""

import re
import signal

import pytest

from launched_run import (ENDLESS_RUN, FIXED_STAGES, check_success, create_fault, create_workers,
                          remove_times, run_farpipe, wait_until)

FEW_SNAPSHOTS = {"checkpoint.keep_snapshots": 1, "checkpoint.history_mib": 0}


def list_stored_steps(run):
    paths = run.output_directory.glob("**/checkpoints/*.checkpoint")
    return {int(re.match(r"step(\d+)", path.name)[1]) for path in paths}


def start_run(run, command):
    if command == "launch":
        return run.start_launch()
    return run.start_process(["train", run.config_path, "--output", run.output_directory,
                              "--threads", 1], run.log_path)


def run_until_step(run, command, settings, step, signal_number=signal.SIGTERM):
    run.configure(create_workers([1, 1, 1]), {**ENDLESS_RUN, **settings})
    process = start_run(run, command)
    run.wait_for_step(step, process)
    process.send_signal(signal_number)
    process.wait()


def test_older_snapshots_thin_out_back_to_the_first(run):
    run.configure([], {"training.steps": 203, "checkpoint.keep_snapshots": 1})
    assert start_run(run, "train").wait() == 0
    assert list_stored_steps(run) == {5, 80, 120, 140, 160, 170, 180, 185, 190, 195, 200, 202, 203}


@pytest.mark.parametrize("command", ["train", "launch"])
@pytest.mark.parametrize("later_settings", [FEW_SNAPSHOTS,
                                            {**FEW_SNAPSHOTS, "checkpoint.snapshot_every": 7}])
def test_resuming_with_other_settings_keeps_the_snapshots(run, command, later_settings):
    run_until_step(run, command, {"checkpoint.keep_snapshots": 1000}, 18)
    run_until_step(run, command, later_settings, len(run.read_commits()) + 30)
    assert list_stored_steps(run) >= {5, 10, 15}
    assert "step 10: stages 0 1 2, pinned" in run_farpipe("pin", run.output_directory).stdout

    check_success(run_farpipe("pin", run.output_directory, "--remove", "--step", "5,15"))
    run_until_step(run, command, later_settings, len(run.read_commits()) + 10)
    assert list_stored_steps(run) & {5, 10, 15} == {10}


@pytest.mark.parametrize("command", ["train", "launch"])
def test_step_pinned_during_the_run_is_kept(run, command):
    run.configure(create_workers([1, 1, 1]),
                  {**ENDLESS_RUN, **FEW_SNAPSHOTS, "checkpoint.snapshot_every": 40})
    process = start_run(run, command)
    run.wait_for_step(40, process)

    def pin_newest_snapshot():
        step = len(run.read_commits()) // 40 * 40
        result = run_farpipe("pin", run.output_directory, "--step", step)
        # The snapshot was certainly pinned in time if no later one has been committed since.
        return result.returncode == 0 and len(run.read_commits()) < step + 40 and step

    step = wait_until(pin_newest_snapshot, "a snapshot is pinned")
    run.wait_for_step(step + 90, process)
    assert f"step {step}: stages 0 1 2, pinned" in run_farpipe("pin", run.output_directory).stdout
    for arguments, expected_text in [(["--step", 3], "no given directory has a checkpoint"),
                                     (["--step", 3, "--remove"], "step 3 is not pinned")]:
        result = run_farpipe("pin", run.output_directory, *arguments)
        assert result.returncode == 1 and expected_text in result.stderr


@pytest.mark.parametrize("hosting", [FIXED_STAGES, {}])
def test_commit_interval_saves_few_steps_and_changes_no_digest(run, hosting):
    settings = {**hosting, "training.steps": 23, "checkpoint.snapshot_every": 10,
                "checkpoint.commit_every": 4, "runtime.replay_delay_ms": 500}
    workers = create_workers([2, 1, 2])
    run.launch_and_check(workers, settings, [create_fault("kill", "s1a", after_step=8)])
    saved_steps = [{event["step"] for event in run.read_events(worker["name"], "save")}
                   for worker in workers]
    scheduled_steps = {4, 8, 10, 12, 16, 20, 23}
    # A worker that sees stage 1 continue without s1a names the first step that it saves for that.
    takeover_steps = {event["step"] for worker in workers
                      for event in run.read_events(worker["name"], "warning")
                      if event["detail"].startswith("stage 1 has lost its own replicas")}
    assert all(step > 8 for step in takeover_steps) and not (hosting and takeover_steps)
    early_steps = {step + offset for step in takeover_steps for offset in range(4)}
    assert set().union(*saved_steps) - (early_steps - scheduled_steps) == scheduled_steps
    assert max(len(steps - scheduled_steps) for steps in saved_steps) <= 3
    assert run.read_summary()["median_step_seconds"] > 0.001

    launched_commits = remove_times(run.read_commits())
    run.output_directory = run.directory / "every_step"
    run.configure([], {"training.steps": 23})
    assert start_run(run, "train").wait() == 0
    assert remove_times(run.read_commits()) == launched_commits


def test_killed_trainer_reports_only_steps_that_a_checkpoint_covers(run):
    settings = {"checkpoint.snapshot_every": 1000, "checkpoint.commit_every": 8}
    for step in [10, 30]:
        run_until_step(run, "train", settings, step, signal.SIGKILL)
        assert len(run.read_commits()) <= max(list_stored_steps(run))
        assert all(stored_step % 8 == 0 for stored_step in list_stored_steps(run))
    run.check_commits()
