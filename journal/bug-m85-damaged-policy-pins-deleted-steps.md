# M85: Damaged policy pins deleted steps

**Found by** an independent model's test.

**How it showed.** A returning worker with a damaged `retention` file pins steps that other stages have deleted, which raises `pin_lost`.

**Cause.** The fix of M60 pins every stored step. It stays, because M60 lost a snapshot.

**Fix.** Not attempted.

**Test.** `test_returning_worker_with_a_damaged_policy_pins_no_deleted_step`, which is expected to fail.
