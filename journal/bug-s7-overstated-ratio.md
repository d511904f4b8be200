# S7: `launch` overstates the compression ratio

**Found by** an independent model's test.

**How it showed.** An uncompressed run with two replicas showed a ratio of 1.46.

**Cause.** Until the run finished, the ratio counted jobs. Audits are jobs, and send nothing.

**Fix.** It counts the messages sent, as `status` does.

**Test.** `test_audits_do_not_raise_the_compression_ratio`.
