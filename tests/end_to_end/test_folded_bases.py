"""Runs whose stages fold their boundaries' bases into the neighbouring weights."""

import pytest

from fork_helpers import evaluate, read_commits, train, train_commits
from launched_run import FIXED_STAGES, check_success, create_workers
from test_fork_bits import export_rank
from test_open_compression import configure_default_compression

FOLDED = {"compression.fold_bases": True, "compression.projector_row_interval": 4,
          "model.layers_per_stage": [1, 1, 1], "training.microbatch_size": 2,
          "optimizer.warmup_steps": 2}


@pytest.mark.parametrize("update_delay", [0, 1])
def test_replicas_commit_the_states_of_one_process(run, update_delay):
    configure_default_compression(run, {
        **FOLDED, **FIXED_STAGES, "training.update_delay": update_delay, "training.steps": 5,
        "cluster.workers": create_workers([1, 2, 1])})
    commits = train_commits(run)
    assert evaluate(run.directory / "train")["loss"] == commits[-1]["validation_loss"]
    assert run.launch() == 0
    assert run.read_summary()["digest"] == commits[-1]["digest"]


@pytest.mark.parametrize("update_delay", [0, 1])
@pytest.mark.parametrize("changes, rank", [
    ({"compression.rank": 24}, 24),
    ({"compression.rank": 96}, 96),  # Too high to be folded.
    ({"compression.fold_bases": False}, 40),
    ({"training.precision": "bf16"}, 40)])
def test_fork_has_the_losses_of_the_unfolded_run(run, update_delay, changes, rank):
    configure_default_compression(run, {**FOLDED, "training.update_delay": update_delay})
    losses = {}
    for name, is_folded in [("train", True), ("unfolded", False)]:
        settings = {"compression.fold_bases": is_folded}
        check_success(train(run, name, settings=settings))
        check_success(train(run, name, fork_step=3,
                            settings={**settings, **changes, "training.steps": 7}))
        losses[name] = [commit["loss"] for commit in read_commits(run.directory / name)]
    assert losses["train"] != losses["unfolded"]
    assert losses["train"] == pytest.approx(losses["unfolded"], rel=3e-3)
    assert export_rank(run, "export") == rank
