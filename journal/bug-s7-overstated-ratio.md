# S7: `launch` overstates the compression ratio

**Found by** an independent model's test.

**How it showed.** An uncompressed run with two replicas showed a ratio of 1.46.

**Cause.** Until the run finished, the ratio counted jobs. Audits are jobs, and send nothing.

**Fix.** It counts the messages sent, as `status` does.

The progress line of `fenmark` therefore fell from about 8.55 to 8.15, and the lower figure is right. On its 24 workers at width 128,
with overloaded cores, release 0.3.0 printed 8.51 at the last step while its own summary had 6.36. With the fix, they were 6.51 and 6.65.
Without audits the pairs were 8.41 and 7.89, and 7.87 and 7.88, so audits were not the only surplus jobs.

**Test.** `test_audits_do_not_raise_the_compression_ratio`.
