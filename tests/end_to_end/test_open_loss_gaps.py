"""Small runs whose loss at 8x is known to exceed the 3% limit. journal/bugs.md lists the bugs.

The text is generated, so every machine computes the same losses.
"""

import random

from known_bugs import expect_failure
from launched_run import write_shard
from test_fork_ratio_loss import generate_text
from test_open_compression import compute_loss_ratio, configure_default_compression

LINE_SIZE_BYTES = 60
VALIDATION_SIZE_BYTES = 20_000


def generate_repetitive_text(distinct_line_count, line_count):
    text = generate_text(distinct_line_count * LINE_SIZE_BYTES)
    generator = random.Random(2)
    offsets = (LINE_SIZE_BYTES * int(distinct_line_count * generator.random())
               for _ in range(line_count))
    return b"".join(text[offset:offset + LINE_SIZE_BYTES] + b"\n" for offset in offsets)


def measure_loss_ratio(run, text, hidden_size, step_count, settings=None):
    write_shard(run.directory / "train.bin", text[:-VALIDATION_SIZE_BYTES])
    write_shard(run.directory / "val.bin", text[-VALIDATION_SIZE_BYTES:])
    configure_default_compression(run, {
        "model.hidden_size": hidden_size, "model.intermediate_size": 2 * hidden_size,
        "model.num_attention_heads": hidden_size // 64, "model.layers_per_stage": [1] * 4,
        "training.steps": step_count, "training.microbatches": 2, "training.microbatch_size": 4,
        "training.sequence_length": 256, "training.validate_every": 0,
        "training.validation_microbatches": 12, "checkpoint.commit_every": step_count,
        **(settings or {})})
    return compute_loss_ratio(run)


def test_repetitive_text_loses_at_most_three_percent(run):
    loss_ratio = measure_loss_ratio(run, generate_repetitive_text(500, 12_000), 64, 300)
    with expect_failure("L400"):
        assert loss_ratio <= 1.03


def test_narrow_standard_model_loses_at_most_three_percent(run):
    loss_ratio = measure_loss_ratio(run, generate_text(520_000), 128, 150,
                                    {"compression.standard_model": True})
    with expect_failure("L3"):
        assert loss_ratio <= 1.03


def test_short_adamw_run_loses_at_most_three_percent(run):
    loss_ratio = measure_loss_ratio(run, generate_text(520_000), 64, 300,
                                    {"optimizer.name": "adamw", "model.layers_per_stage": [1] * 8})
    with expect_failure("L4"):
        assert loss_ratio <= 1.03
