# S503: `verify` reported a divergence in a restored backup

**Found by** an independent model's test of M411's fix.

**How it showed.** In the backup of M411, the fork had passed the abandoned run's end. `verify` exited with 1, although the commits and exports were right.

**Cause.** An abandoned run's checkpoint at the top level counted as the fork's if the fork's log had any record of its step, or if no earlier run still had
a file of that name.

**Fix.** A top-level checkpoint that the fork's log does not commit is a leftover if another run has that file, if another run's log commits it, or if it
contradicts the fork's log and has another definition. A diverged state of the fork meets none of these. A migration moves a leftover that no run has to `lost/`.

**Cost.** Until the migration, a listing reads one record for each top-level checkpoint of a fork, and each such file that contradicts the log without other evidence.

**Test.** `test_an_abandoned_checkpoint_is_no_divergence_of_a_fork_that_passed_its_step`.
