# L99: A fork that sets `compression.bits` changes the rank

**Found by** a model's review.

**How it showed.** A fork of a subspace model to `bits = 2` raised its rank. At width 64, rank 24 became 40, and the next validation loss was 1.60 instead of 0.79 with the rank kept.
At width 128 on the bytes of Python's standard library, rank 64 became 88, which cost up to 0.7% more.

**Cause.** The parent's rank applied only if `bits` was not set. Otherwise the rank was derived to fill the ratio, and the next stage received components that it had never seen.

**Fix.** The search starts from the parent's rank with given `bits` too, and lowers it only to meet the ratio. A fork whose ranks depend on that stores
`fork_keeps_ranks_with_bits`, so stored forks keep their layout. The wider subspace can end lower: 150 steps later, three such forks had 0.95, 0.51 and 0.41, against 0.98, 0.50 and 0.46 with the rank kept.
`compression.rank` still selects it.

**Second fix.** A fork whose layout has another rank than its parent's is refused, unless it gives that rank. The error names the setting, per boundary where that applies.
The check compares the two layouts, so it covers every cause: more `bits`, a higher ratio, another quantizer, fewer tokens per step, a boundary's own ratio that hides
`compression.rank`, a new subspace without anchors, and a standard model whose code would drop axes. Stored forks are not checked again.

**Why not always keep the rank.** A fork to one microbatch may need a lower rank, because the projector is sent once per step and takes more of a small step's bytes. With 128 to 256 tokens per step at width 64,
no number of bits met the ratio at the parent's rank. With a few more, the rank could be kept below 1.4 bits, but that ended worse. Each cell is one seed's validation loss 1 and 150 steps
after a fork from 8 microbatches at 8x:

| tokens per step | rank 16, as derived | rank 24, kept | rank 24 at ratio 1 |
| --- | --- | --- | --- |
| 288 | 1.44, 1.75 | 1.83, 2.00 | 0.67, 1.55 |
| 320 | 1.33, 1.58 | 1.21, 1.78 | 0.59, 1.59 |
| 352 | 1.35, 1.58 | 0.87, 1.74 | 0.60, 1.73 |

**Test.** `test_fork_ranks.py`, `test_fork_keeps_the_rank_if_the_given_bits_meet_the_ratio` and `test_stored_fork_replays_from_its_origin`.
