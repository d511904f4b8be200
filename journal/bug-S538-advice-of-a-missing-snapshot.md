# S538: a late worker's advice named a step that never was a snapshot

**Found by** an independent model's tests of 143c00ee, which caused it.

**How it showed.** `checkpoint.snapshot_every` was changed while the loss rose, and a worker was added. After the divergence its command failed with "run 0 does not retain step 192", and changed nothing.

**Cause.** A worker without a healthy checkpoint applied its present settings to the whole log (`ListClusterSnapshots`), a second way to list what a run retains.

**Fix.** The advice takes the node's list, which the end of a run uses too (`Node::ListRetainedSteps`). It has the pins, among them the snapshots of earlier settings, follows the peers' settings, and omits the steps that were never saved.

**Wrong guess.** It seemed to need the peers' inventories, and a test seemed to depend on timing. Blocked writes hold the run at a step.

**Limit.** The list says what the cluster should hold. After a restore from the archive, an older snapshot may exist only there ([S552](bug-S552-advice-after-a-restore.md)).

**Test.** `test_advice_names_a_stored_step_after_a_change_of_the_snapshot_interval`.
