# L7: A fork that doubles the scalar quantizer's ratio halves the rank

**Found by** an independent model's test.

**How it showed.** A fork from 8x to 16x went from rank 32 to 16, and the validation loss rose by 39%.

**Cause.** Only quantizers with fractional bits gave up bits to keep the parent's rank.

**Fix.** The scalar quantizer does too, down to 2 bits. A fork whose ranks depend on that stores `fork_lowers_scalar_bits`,
so stored forks keep their layout.

**Test.** `test_fork_that_doubles_the_scalar_ratio_keeps_the_rank` and `test_stored_fork_replays_from_its_origin`.
