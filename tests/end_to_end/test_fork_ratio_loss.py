"""The loss after a fork that changes a subspace model's default compression."""

import random
import shutil

from fork_helpers import train_commits
from known_bugs import expect_failure
from launched_run import write_shard
from test_open_compression import configure_default_compression


def generate_text(size_bytes):
    """Returns a Markov chain of words. Only random() gives equal results in all Python releases."""
    generator = random.Random(1)

    def draw_index(count):  # Low indices are more frequent.
        return int(count * generator.random() ** 2)

    words = [bytes(ord("a") + draw_index(26) for _ in range(2 + draw_index(8)))
             for _ in range(1000)]
    successors = [[draw_index(len(words)) for _ in range(8)] for _ in words]
    text, index = bytearray(), 0
    while len(text) < size_bytes:
        index = successors[index][draw_index(8)]
        text += words[index] + b" "
    return text


def test_doubling_the_ratio_keeps_the_loss_within_one_percent(run):
    text = generate_text(520_000)
    write_shard(run.directory / "train.bin", text[:500_000])
    write_shard(run.directory / "val.bin", text[500_000:])
    configure_default_compression(run, {
        "model.layers_per_stage": [1] * 4, "training.steps": 120, "optimizer.decay_fraction": 0,
        "checkpoint.commit_every": 10, "training.validation_microbatches": 16})
    parent_loss = train_commits(run, is_long=True)[-1]["validation_loss"]
    shutil.copytree(run.directory / "train", run.directory / "fork")
    changes = {"compression.ratio": 16, "compression.rank": 56}  # Rank 64 has too few bits.
    fork_loss = train_commits(run, "fork", 100, changes)[-1]["validation_loss"]
    with expect_failure("L7"):
        assert fork_loss / parent_loss <= 1.01
