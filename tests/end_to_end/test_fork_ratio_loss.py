"""The loss after a fork that changes a subspace model's default compression."""

import shutil

from fork_helpers import train_commits
from known_bugs import expect_failure
from test_open_compression import configure_default_compression, write_text_shards


def test_doubling_the_ratio_keeps_the_loss_within_one_percent(run):
    write_text_shards(run)
    configure_default_compression(run, {
        "model.layers_per_stage": [1] * 4, "training.steps": 120, "optimizer.decay_fraction": 0,
        "checkpoint.commit_every": 10, "training.validation_microbatches": 16})
    parent_loss = train_commits(run)[-1]["validation_loss"]
    shutil.copytree(run.directory / "train", run.directory / "fork")
    changes = {"compression.ratio": 16, "compression.rank": 56}  # Rank 64 has too few bits.
    fork_loss = train_commits(run, "fork", 100, changes)[-1]["validation_loss"]
    with expect_failure("L7", is_deterministic=False):  # The text depends on Python's release.
        assert fork_loss / parent_loss <= 1.01
