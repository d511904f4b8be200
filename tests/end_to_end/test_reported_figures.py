"""The figures of summary.json and `status` after audits, forks and faults."""

import os
import signal

import pytest

from fork_helpers import WorkerGroup, format_overrides
from launched_run import (ENDLESS_RUN, TIMEOUT_SECONDS, check_success, create_fault,
                          create_workers, generate_tokens, run_farpipe, wait_until, write_shard)


def interrupt_launch(run, launcher):
    """Returns the summary."""
    launcher.terminate()
    launcher.wait(TIMEOUT_SECONDS)
    return run.read_summary()


def test_audits_do_not_raise_the_compression_ratio(run):
    run.configure(create_workers([2, 2]), {
        **ENDLESS_RUN, "model.layers_per_stage": [1, 1], "training.microbatches": 4,
        "training.microbatch_size": 32, "compression.ratio": 1, "compression.rank": 0,
        "compression.bits": 0})
    launcher = run.start_launch()
    run.wait_for_step(20, launcher)
    (ratios,) = interrupt_launch(run, launcher)["boundaries"]
    assert 0 < ratios["forward_ratio"] <= 1 and 0 < ratios["backward_ratio"] <= 1


def test_link_bytes_after_a_fork_exclude_the_earlier_run(run):
    run.configure(create_workers([1, 1, 1]), ENDLESS_RUN)
    launcher = run.start_launch()
    run.wait_for_step(60, launcher)
    check_success(run_farpipe("fork", run.output_directory, "--set=optimizer.learning_rate=0.001"))
    wait_until(lambda: "at step" in run.log_path.read_text(), "the launcher follows the fork")
    run.wait_for_step(len(run.read_commits()) + 20, launcher)
    link = interrupt_launch(run, launcher)["links"]["east->central"]
    assert link["wire_bytes"] <= 1.5 * sum(link["bytes_by_kind"].values())


def test_epochs_count_only_the_current_data(run):
    run.configure(create_workers([1]), {**ENDLESS_RUN, "model.layers_per_stage": [1]})
    write_shard(run.directory / "other.bin", generate_tokens(1000, seed=3))
    run.wait_for_step(10, run.start_launch())

    def fork_to_data(name, fork_count):
        """Returns the epochs, the last commit's step, and the steps of the forks."""
        overrides = format_overrides({"data.train": str(run.directory / name)})
        check_success(run_farpipe("fork", run.output_directory, *overrides))
        status = run.wait_for_status(
            lambda status: len(status["forks"]) == fork_count and status["epochs"]
            and status["last_commit"]["step"] > status["forks"][-1]["step"], "the fork commits")
        return (status["epochs"], status["last_commit"]["step"],
                *(fork["step"] for fork in status["forks"]))

    epochs, step, first_fork_step = fork_to_data("other.bin", 1)
    assert epochs == pytest.approx((step - first_fork_step) * 6 * 16 / 1000)
    epochs, step, first_fork_step, second_fork_step = fork_to_data("train.bin", 2)
    assert epochs == pytest.approx((first_fork_step + step - second_fork_step) * 6 * 16 / 20000)


def test_speed_is_shown_from_the_second_step_before_any_commit(run):
    group = WorkerGroup(run, {**ENDLESS_RUN, "model.layers_per_stage": [1],
                              "checkpoint.commit_every": 1000, "checkpoint.snapshot_every": 1000})
    group.start("a", 0)

    def list_step_lines():
        return [line for line in (run.directory / "a.log").read_text().splitlines()
                if line.startswith("step ") and line.endswith("(not saved yet)")]

    wait_until(lambda: any("tokens/s" in line and " left" in line for line in list_step_lines()),
               "an uncommitted step has a speed")
    # The worker has not timed the first step.
    assert "tokens/s" not in list_step_lines()[0]


def test_goodput_is_zero_while_no_worker_answers(run):
    run.configure(create_workers([1]), {**ENDLESS_RUN, "model.layers_per_stage": [1]})
    run.wait_for_step(2, run.start_launch())
    os.kill(run.read_pid("s0a"), signal.SIGSTOP)
    status = run.wait_for_status(lambda status: status["phase"] == "unresponsive", "a timeout")
    assert status["tokens_per_second"] == 0


def test_end_of_a_kill_does_not_end_an_overlapping_one(run):
    run.configure(create_workers([1, 1, 1]), ENDLESS_RUN,
                  [create_fault("kill", "s0a", after_step=2, duration_seconds=seconds)
                   for seconds in (1e6, 0.1)])
    launcher = run.start_launch()
    wait_until(lambda: len(run.read_faults()) == 3, "the shorter fault has ended")
    assert interrupt_launch(run, launcher)["workers"]["s0a"]["start_count"] == 1
