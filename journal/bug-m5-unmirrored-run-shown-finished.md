# M5: `status` calls an unmirrored run finished

**Found by** an independent model's test.

**How it showed.** `status DIR` said `finished` after the workers were killed while mirroring.

**Cause.** It compared only the last commit with the final step.

**Fix.** It needs the marker too, by the same function as `launch`.

**Test.** `test_run_waits_for_a_site_that_cannot_write`.
