# A8: One foreign join address ends a restart

**Found by** an independent model's test.

**How it showed.** A restarted worker exited 1 if one `--join` address belonged to another run or had an old secret, and its own peers were not up yet.

**Cause.** `Admission` took any lasting mismatch as proof that this worker had the wrong run or secret.

**Fix.** A worker with a used state directory exits only if all its join addresses mismatch. A new worker exits as before.

**Test.** `test_a_restart_tolerates_a_join_address_of_another_run`.
