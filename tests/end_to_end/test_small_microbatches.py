"""A standard model whose messages are so small that whole rows round to zero."""

import pytest

from fork_helpers import train_commits


@pytest.mark.parametrize("seed", [1, 2])
def test_gradients_do_not_overflow(run, seed):
    run.configure([], {
        "model.hidden_size": 64, "model.intermediate_size": 128, "model.layers_per_stage": [1] * 4,
        "training.steps": 100, "training.microbatches": 4, "training.sequence_length": 64,
        "training.seed": seed, "optimizer.warmup_steps": 20, "checkpoint.snapshot_every": 100,
        "compression.standard_model": True, "compression.quantizer": "", "compression.rank": 0,
        "compression.bits": 0, "checkpoint.commit_every": 50})
    commits = train_commits(run)
    assert commits[-1]["loss"] < 0.8 * commits[0]["loss"]
