"""The advice after a divergence compares only losses that measure the same thing."""

import random
import re

import pytest
from fork_helpers import ALL_SNAPSHOTS, fork_directory, read_commits, run_printed_fork, train
from launched_run import VOCAB_SIZE, check_success, generate_tokens, write_shard

FIRST_FORK_STEP = 150
SECOND_FORK_STEP = 190


def write_uniform_data(run):
    write_shard(run.directory / "uniform.bin", random.Random(1).choices(range(VOCAB_SIZE), k=40000))
    return {"data.train": [str(run.directory / "uniform.bin")]}


def train_first_run(run):
    run.configure([], {**ALL_SNAPSHOTS, "training.steps": FIRST_FORK_STEP})
    check_success(train(run))
    return run.directory / "train"


def diverge(run):
    """Returns the advised step, after checking the count of steps that the advice names."""
    result = train(run)
    assert result.returncode == 1
    step, abandoned_count, last_step = map(int, re.search(
        r"To continue from step (\d+) .* abandons (\d+) of the (\d+) committed steps",
        result.stderr).groups())
    assert last_step == len(read_commits(run.directory / "train")) == step + abandoned_count
    assert f"at step {step}" in run_printed_fork(result.stderr).stdout
    return step


def test_advice_keeps_a_healthy_fork_to_harder_data(run):
    directory = train_first_run(run)
    fork_directory(directory, settings={**write_uniform_data(run),
                                        "training.steps": SECOND_FORK_STEP})
    check_success(train(run))
    losses = [commit["loss"] for commit in read_commits(directory)]
    assert min(losses[FIRST_FORK_STEP:]) > 1.1 * losses[FIRST_FORK_STEP - 1]
    fork_directory(directory, settings={"training.steps": 1000, "optimizer.learning_rate": 1e30})
    assert SECOND_FORK_STEP - 10 <= diverge(run) <= SECOND_FORK_STEP


@pytest.mark.parametrize("learning_rate", [1e30, 1e4])
def test_advice_precedes_a_data_fork_that_diverges_at_once(run, learning_rate):
    directory = train_first_run(run)
    fork_directory(directory, settings={**write_uniform_data(run), "training.steps": 1000,
                                        "optimizer.learning_rate": learning_rate})
    assert FIRST_FORK_STEP - 10 <= diverge(run) <= FIRST_FORK_STEP


def test_advice_precedes_a_rise_during_which_the_data_was_forked(run):
    directory = train_first_run(run)
    fork_directory(directory, settings={"training.steps": SECOND_FORK_STEP,
                                        "optimizer.learning_rate": 30})
    check_success(train(run))
    write_shard(run.directory / "other.bin", generate_tokens(20000, seed=3))
    fork_directory(directory, settings={"data.train": [str(run.directory / "other.bin")],
                                        "training.steps": 220, "optimizer.learning_rate": 0.01})
    check_success(train(run))
    fork_directory(directory, settings={"training.steps": 1000, "optimizer.learning_rate": 1e30})
    assert FIRST_FORK_STEP - 10 <= diverge(run) <= FIRST_FORK_STEP
