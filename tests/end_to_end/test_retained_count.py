"""Workers refuse settings whose retained checkpoints would not fit a report to the leader."""

from launched_run import (ENDLESS_RUN, TIMEOUT_SECONDS, check_success, create_workers, run_farpipe,
                          write_secret)

LIMIT_TEXT = "a worker can retain at most 1500 checkpoints per stage"
ONE_STAGE = {"model.layers_per_stage": [1], "checkpoint.snapshot_every": 1}


def check_worker(run, keep_snapshots):
    """Returns the result of a worker's dry run, whose state directory need not exist."""
    secret_path = run.directory / "secret"
    write_secret(secret_path)
    return run_farpipe("worker", run.config_path, "--name", "s0a", "--stage", 0, "--dry-run",
                       "--state-dir", run.get_worker_directory("s0a"), "--listen", "127.0.0.1:0",
                       "--site", "east", "--secret-file", secret_path,
                       f"--set=checkpoint.keep_snapshots={keep_snapshots}")


def check_refusal(result):
    assert result.returncode == 1
    assert LIMIT_TEXT in result.stderr and "checkpoint.keep_snapshots (4000)" in result.stderr


def test_first_start_refuses_thousands_of_snapshots(run):
    run.configure(create_workers([1]), {**ENDLESS_RUN, **ONE_STAGE})
    check_refusal(check_worker(run, 4000))
    check_success(check_worker(run, 1400))


def test_short_run_accepts_any_snapshot_count(run):
    run.configure(create_workers([1]), ONE_STAGE)
    check_success(check_worker(run, 100000))


def test_restart_refuses_only_a_higher_snapshot_count(run):
    run.configure(create_workers([1]), {**ENDLESS_RUN, **ONE_STAGE})
    launcher = run.start_launch()
    run.wait_for_step(2, launcher)
    check_success(run_farpipe("stop", run.output_directory))
    assert launcher.wait(TIMEOUT_SECONDS) == 0
    check_refusal(check_worker(run, 4000))

    # The record of release 0.3.0, which accepted the setting.
    path = run.get_worker_directory("s0a") / "retention"
    fields = path.read_text().split()
    path.write_text(" ".join([*fields[:3], "4000", *fields[4:]]) + "\n")
    check_success(check_worker(run, 4000))
