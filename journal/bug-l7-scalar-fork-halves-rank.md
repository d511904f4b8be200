# L7: A fork that doubles the scalar quantizer's ratio halves the rank

**Found by** an independent model's test.

**How it showed.** A fork from 8x to 16x went from rank 32 to 16, and the validation loss rose by 39%.

**Cause.** Only quantizers with fractional bits gave up bits to keep the parent's rank.

**Fix.** The scalar quantizer does too, down to 2 bits. A fork whose ranks depend on that stores `fork_lowers_scalar_bits`,
so stored forks keep their layout.

**What remains.** The manual of 0.2.0 promised a loss within 1% after a doubled ratio (D4), which a model's measurement does not confirm. The parent has width 128 and
4 stages, trains on the bytes of Python's standard library, and forks at step 100. Each cell is one seed's validation loss against the parent's.

| fork | 4,096 tokens per step, after 60 steps | 16,384, after 30 |
| --- | --- | --- |
| 8x to 4x, the defaults or `scalar` | -0.1% | |
| 8x to 16x, the defaults | +1.8% | +1.8% |
| 8x to 16x, `high_rank = false` as in 0.3.0 | | +0.7% |
| 8x to 16x, `scalar` | +4.7% | +2.6% |

The default fork to 16x with 4,096 tokens per step also went from rank 64 to 56 unasked, because rank 64 leaves under 1.4 bits. It is now refused until it names a rank
(`bug-l99-fork-bits-raise-rank.md`). I expected that keeping the rank, or unit slope, would bring it under 1%. Neither does, in three seeds after 20 steps:

| | without unit slope | with it |
| --- | --- | --- |
| Rank 64 | +1.8, +1.4, +1.5% | +2.1, +1.5, +1.6% |
| Rank 56 | +1.5, +1.4, +1.1% | +1.7, +1.2, +1.3% |

`test_doubling_the_ratio_keeps_the_loss_within_one_percent` is expected to fail. On its generated corpus, the fork to rank 56 is 7.8% behind its parent after 20 steps.

**Attempt: a gradual change.** The test's model, with commit 31e75ae4 and one seed. Each cell is the validation loss at step 120 against the parent's; the forks are at step 100.

| variant at 16x | generated text | Python's library |
| --- | --- | --- |
| Rank 64, kept | +9.6% | +1.6% |
| The same through 10x, 12x and 14x, four steps each, so that the codec and the weights adapt | +8.9% | +1.6% |
| Rank 64 with error diffusion | +9.6% | +1.6% |
| Rank 56; 48; 40; 32 | +7.8; +7.0; +5.5; +6.3% | +1.3; +1.2; +1.3; +1.5% |
| Rank 64, with only the activations at 1.3 bits; only the gradients at 1.4 | +7.6; +0.6% | +0.9; +0.3% |
| **No fork: 16x from step 0**, with rank 64; with its default rank | +11.7; +11.8% | +1.5; +1.7% |

A run that has had all of its steps to adapt is as far behind as the fork. So the gap is the cost of 16x for this model, mostly the activations' noise, and no transition removes it.
Only a code with several times less noise at the same bits would, and trellis coding gains a tenth (`bug-l4-short-adamw-runs.md`). The bug stays open.

**Test.** `test_fork_that_doubles_the_scalar_ratio_keeps_the_rank` and `test_stored_fork_replays_from_its_origin`.
