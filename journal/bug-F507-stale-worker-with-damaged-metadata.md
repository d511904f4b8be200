# F507: A stale worker with damaged metadata forks alone

**Found by** an independent model's test of the fix of F400.

**How it showed.** With one flipped bit in `metadata`, or without that file, one of three workers took the cluster from step 1,153 to 143 by a plain `fork`.

**Cause.** The roster was only in `metadata`. Its copy, `audit_findings`, was written only for findings, and an empty roster has no absent workers.

**Fix.** Each change of the roster writes the copy too, as does a process's first write. A worker that has not joined its run also falls back to the copy (`AddStoredRoster`).

**Cost.** A second small write for each change of the roster.

**Both files.** A store that has commits and neither file records the loss, before it writes new metadata. Its worker then needs `--force` and `--fork-at`, until a neighbour with a commit and an intact roster
has answered, or for the 24 hours after which the lost entries would have expired. An empty worker that joins it inherits that state, because it knows no more.
A run with a single worker that loses both files needs those options too: its directory cannot be told from a stale one.

**Tests.** `test_worker_without_both_copies_of_its_roster_does_not_fork_alone`, `ForkQuorumTest.LostRosterNeedsBothOptionsUntilAnIntactOneAnswers` and `test_worker_with_damaged_metadata_still_counts_the_absent_ones`.
