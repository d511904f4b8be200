# M4: Workers exit before a slow site has the final commit

**Found by** an independent model's test.

**How it showed.** `export` in that site wrote step 350 of 400.

**Cause.** A checkpoint counted as a mirror without its commit record.

**Fix.** A holder reports the steps that its durable log lacks, and they do not count.

**Test.** `test_run_waits_for_a_site_that_cannot_write` with `commits`.
