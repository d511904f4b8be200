"""Forks and plans of runs with training.delayed_microbatches."""

import json
import tomllib

import pytest

from fork_helpers import ALL_SNAPSHOTS, read_runs, train_commits
from launched_run import REPOSITORY, check_success, run_farpipe
from trained_run import UNCOMPRESSED

DELAYED_COUNT = "training.delayed_microbatches"
SETTINGS = {**ALL_SNAPSHOTS, "training.steps": 8, "training.microbatches": 4, DELAYED_COUNT: 2}


def list_training_losses(commits):
    return [commit["loss"] for commit in commits]


@pytest.mark.parametrize("parent_count, changes, expected_count", [
    (2, {"optimizer.learning_rate": 0.002}, 2),
    (2, {"optimizer.learning_rate": 0.05}, 0),
    (2, {"optimizer.name": "adamw", "optimizer.learning_rate": 0.002}, 0),
    (3, {"optimizer.name": "adamw", "optimizer.learning_rate": 0.002}, 0),
    (2, {"training.microbatches": 3}, 0),
    (2, {"training.microbatches": 3, DELAYED_COUNT: 2}, 2),
    (2, {"training.update_delay": 1}, 0),
    (2, {DELAYED_COUNT: 0}, 0),
    (0, {DELAYED_COUNT: 2}, 2)], ids=str)
def test_fork_keeps_the_delay_only_where_its_loss_is_known(run, parent_count, changes,
                                                           expected_count):
    run.configure([], {**SETTINGS, DELAYED_COUNT: parent_count})
    train_commits(run)
    assert len(train_commits(run, "train", 5, changes)) == 8
    definition = read_runs(run.directory / "train")[-1]["definition"]
    assert [line for line in definition if line.startswith(DELAYED_COUNT)] == (
        [f"{DELAYED_COUNT} = {expected_count}"] if expected_count else [])
    check_success(run_farpipe("verify", run.directory / "train"))


def test_fork_keeps_the_predicted_weights(run):
    run.configure([], SETTINGS)
    expected = list_training_losses(train_commits(run))
    commits = train_commits(run, "train", 5, {"training.validate_every": 6})
    assert list_training_losses(commits) == expected


def test_layers_move_to_and_from_the_stage_without_predicted_weights(run):
    run.configure([], {**SETTINGS, **UNCOMPRESSED, "model.layers_per_stage": [1, 1, 1]})
    expected = list_training_losses(train_commits(run))
    for name, layers in [("later", "[0,1,2]"), ("earlier", "[2,1,0]")]:
        check_success(run_farpipe("fork", run.directory / "train", "--fork-at", 5, "--output",
                                  run.directory / name, f"--set=model.layers_per_stage={layers}"))
        assert list_training_losses(train_commits(run, name)) == pytest.approx(expected, rel=0.01)


@pytest.mark.parametrize("max_percent, expected_settings", [
    (1.4, {DELAYED_COUNT: 0, "training.backward": "exact"}), (1.7, {DELAYED_COUNT: 0}), (2.2, {})],
    ids=str)
def test_plan_gives_up_the_default_delay_before_sampling(tmp_path, max_percent, expected_settings):
    workers = ",".join(f"{{name='m{stage}',stage={stage},site='east'}}" for stage in range(8))
    plan = json.loads(check_success(run_farpipe(
        "plan", REPOSITORY / "configs/fenmark.toml", "--json", "--teraflops", 100,
        "--lan-mbit-per-second", 500, f"--set=cluster={{workers=[{workers}],links=[]}}",
        "--set=training.microbatches=16", "--max-loss-gap", max_percent,
        "--output", tmp_path / "plan.toml", is_long=True)).stdout)
    assert plan["loss_gap_percent"] <= max_percent
    training = tomllib.loads((tmp_path / "plan.toml").read_text())["training"]
    assert {f"training.{key}": training[key] for key in ("delayed_microbatches", "backward")
            if key in training} == expected_settings
