# F35: An interrupted undo of a rollback deletes the pins that it restores

**Found by** an independent model's test.

**How it showed.** With `parents/` removed, one SIGKILL or failed write before `forks.json` deleted every restored pin on every worker.

**Cause.** The switch unlinked `pinned/N` before it recorded the fork. Its repetition then removed the restored checkpoints from the store, as steps of the run that it left.

**Fix.** Until the fork is recorded, a switch only adds to `pinned/`. It removes the other links afterwards, while `switch/` still marks that step as due.

**Test.** `test_an_interrupted_undo_of_a_rollback_keeps_the_pins`, at four points of the switch.
