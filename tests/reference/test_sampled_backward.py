"""Averages many draws of the sampled backward pass, and compares with PyTorch's exact gradient."""

import itertools
import math

import pytest
import torch

from dumped_tensors import (FOLDED, UNCOMPRESSED, collect_gradients, load_tensors,
                            measure_relative_error, run_dump_program)
from reference_trainer import compute_loss_and_gradients

DRAW_COUNT = 128
# Sampling acts on a large vocabulary and on distant queries. Two large steps make the attention and
# the logits uneven.
SAMPLED_RUN = [
    "model={vocab_size=1100,layers_per_stage=[1,1]}",
    f"training={{backward='sampled',steps=3,microbatches={DRAW_COUNT},microbatch_size=1}}",
    "training={sequence_length=459,validation_microbatches=0}",
    "optimizer={learning_rate=0.3,warmup_steps=1}", "compression.projector_row_interval=1"]
END_TOKEN = 850  # The 300th of the sequence.
MASKS = f"training={{mask_documents=true,end_of_document_token={END_TOKEN}}}"
# The relative error of a gradient from rounding, which is the same in every draw.
ROUNDING_TOLERANCES = {"bf16": 0.012, "int8": 0.04}
VARIANTS = {
    "plain": UNCOMPRESSED,
    "attention_only": [*UNCOMPRESSED, "model.vocab_size=1000"],
    "logits_only": [*UNCOMPRESSED, "training.sequence_length=60"],
    "answers": [*UNCOMPRESSED, "training={sequence_length=60,assistant_only_loss=true}"],
    "llama3": [*UNCOMPRESSED, "model={num_attention_heads=6,num_key_value_heads=2}", MASKS],
    "qwen2": [*UNCOMPRESSED, "model={num_key_value_heads=1,qkv_bias=true,rope_theta=10}",
              "training.z_loss=0.05"],
    "qwen3": [*FOLDED, "model={head_dim=20,qk_norm=true,attention_bias=true}", MASKS],
}


@pytest.mark.parametrize("variant, precision", itertools.product(VARIANTS, ROUNDING_TOLERANCES))
def test_mean_of_draws_is_the_exact_gradient(variant, precision):
    torch.set_num_threads(1)
    dump = run_dump_program(
        ["--draws", *SAMPLED_RUN, *VARIANTS[variant], f"training.precision={precision}"])
    assert MASKS not in VARIANTS[variant] or dump["tokens"][299] == END_TOKEN
    weights = load_tensors(dump["weights"])
    _, gradients = compute_loss_and_gradients(dump["settings"], weights,
                                              torch.tensor([dump["tokens"]]))
    # Each draw is scaled by 1 / DRAW_COUNT.
    first_draw = collect_gradients(weights, dump["first_draw"])
    mean = collect_gradients(weights, dump["all_draws"])
    tolerance = ROUNDING_TOLERANCES[precision]
    draw_errors = []
    for name, expected in gradients.items():
        draw_errors.append(measure_relative_error(DRAW_COUNT * first_draw[name], expected))
        # One draw estimates the variance well only for a tensor of many elements.
        is_matrix = expected.numel() > 400
        noise = (1.5 if is_matrix else 3) * draw_errors[-1] / math.sqrt(DRAW_COUNT)
        assert measure_relative_error(mean[name], expected) < math.hypot(tolerance, noise), name
        if is_matrix:
            slope = (mean[name] * expected).sum() / expected.square().sum()
            assert slope.item() == pytest.approx(1, abs=tolerance / 2), name
    assert 2 * tolerance < max(draw_errors) < 1, "the draws must be samples of a useful accuracy"
