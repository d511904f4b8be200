# T22: Changed initial weights commit under the original run ID

**Found by** an independent model's test.

**How it showed.** A file that was overwritten after a worker's start gave other digests, and a truncated one raised SIGBUS.

**Cause.** The file was mapped and hashed at the start, and read later.

**Fix.** Each tensor is read into memory and compared with the digest that it had at the start. That costs a copy and a second hash of each tensor.

**Test.** `test_weights_that_change_after_the_start_never_commit`.
