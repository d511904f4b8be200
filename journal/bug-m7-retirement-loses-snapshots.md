# M7: The retirement check ignores snapshots

**Found by** an independent model's test.

**How it showed.** Replacing the machines one by one lost the snapshots.

**Cause.** The alert covered only pins and origins, and older snapshots were never copied again.

**Fix.** A retained snapshot on one machine raises the alert and is copied, without waiting for a link between sites.

**Test.** `test_retirement_check_covers_snapshots_and_abandoned_pins`.
