# M85: Damaged policy pins deleted steps

**Found by** an independent model's test.

**How it showed.** A returning worker with a damaged `retention` file pins steps that other stages have deleted, which raises `pin_lost`.

**Cause.** The fix of M60 pins every stored step. It stays, because M60 lost a snapshot.

**Fix.** Before it pins, a worker with a damaged file asks every worker which stages of those steps it stores, and omits the steps with a stage that none has. The others keep the steps for 8 s, so that no deletion falls between the reply and the pin.

If a worker is away or does not reply within 10 s, every step is pinned as before: that worker may hold the missing stage, and a needless pin is better than a lost snapshot. Deriving the deleted steps from a peer's policy was rejected, because peers may have other settings.

**Test.** `test_returning_worker_with_a_damaged_policy_pins_no_deleted_step`, `test_damaged_policy_pins_the_steps_that_all_stages_store`.
