# F508: Two disjoint majorities fork, after replacements

**Found by** an independent model's test of the fix of F400.

**How it showed.** b and c were cut off, and d and e replaced them. a, d and e forked as 3 of 5, and b and c as 2 of 3. The run split, and no data was deleted.

**Cause.** `ForkQuorum::FindForceReason` counted new workers if any one worker had met the absent ones.

**Fix.** A worker that started without a roster counts only if it has itself met every absent worker. Otherwise it can only break a tie.

**Cost.** If more than half of the workers are replaced at once, `fork` needs `--force` for 24 hours.

**Restarts.** A stored entry says whether its worker is known only from another's roster (`RosterEntry::is_second_hand`), so a restart does not make a replacement count. Entries of earlier releases count as met.

**Ties.** With a replacement on each side, both halves broke the tie. Now only the half with the lowest name does, unless the other has drained, been forgotten or lost its address to a replacement.
Refusing every tie made `--force` necessary after any replacement of one of two workers. No rule can accept both halves: a dead worker cannot be told from one that is cut off with a replacement of its own.
So after the death of the lower name of two, `fork` needs `farpipe forget` or `--force`.

**Tests.** `ForkQuorumTest.ReplacementsDoNotCountAgainstWorkersThatTheyHaveNotMet`, `test_replacements_do_not_complete_a_majority`, `RestartedReplacementsCountOnlyAgainstWorkersThatTheyHaveMet` and `HalfWithoutTheLowestNameBreaksTheTieOnlyIfTheOtherHasLeft`.
