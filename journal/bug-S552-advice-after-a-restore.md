# S552: after a restore, the advice names a step that only the archive has (open)

**Found by** an independent model's tests of 31e75ae4.

**How it shows.** A cluster restores a snapshot whose loss has risen, and diverges. Each worker advises an earlier snapshot, and `fork` answers that the run does not retain it. Nothing is changed.
`farpipe fork ARCHIVE --fork-at STEP --output DIR` reaches that step.

**Cause.** A restore fetches only the newest step, the pins and the origins, and records nothing about the older snapshots, which `ListRollbackSteps` therefore lists.

**What was tried.** The fix of S538 does not cover it. Omitting the steps before a worker's own restore is wrong for a restored replacement whose peers still have them: it would advise a diverged step again (S404), whose fork succeeds.
The workers would have to tell each other whether all of them have restored.

**Test.** `test_advice_of_a_restored_cluster_names_a_stored_step`, an expected failure.
