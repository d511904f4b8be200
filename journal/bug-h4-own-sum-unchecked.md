# H4: A worker's additions to its own sum are unchecked

**Found by** an independent model's test.

**How it showed.** Every addition of one worker flipped a bit, the steps committed, and `verify` passed.

**Cause.** A sum's linear checksum was taken from the sum itself.

**Fix.** Each row of a rounded gradient is summed when it is made, and these row sums are accumulated beside the values. Encoding compares every row with them, and a worker
that fails excludes itself. One checksum per block would let errors in different rows cancel. It costs a pass over 16-bit values that are in cache, and 8 bytes per row.

**Test.** `test_replica_that_contradicts_itself_is_excluded[accumulator]`.
