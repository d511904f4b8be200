# A90: A state that is damaged in memory stalls its only replica's stage

**Found by** an independent model's test.

**How it showed.** One bit of an uncommitted state flipped once in the memory of a stage's only replica, after its digest was computed. Nothing
committed in the next 40 s. `status` waited for "more durable copies", for which the manual advises freeing disk space, and no worker showed an error.

**Cause.** The copy's target refuses the bytes (`StateWrite::Status::kRefused`) and requests them again. The source serves the same resident state
each time: `Replica::Discard` ignores states, and nothing checks or recomputes it.

**Fix.** That of [M90](bug-m90-resident-state-saved-unverified.md): the replica notices the change when it saves the state, and is excluded. The run
then stalls as after the death of an only replica, `status` asks for a replica, and a new one continues from the last commit. Repeating the work on
the same machine was rejected: within a commit interval, agreed steps may descend from the damaged state, and only an exclusion voids those. A replica
whose own disk has failed saves nothing, and still does not notice.

**Test.** `test_only_replica_is_excluded_if_its_state_changes_in_memory`. The finder's version expected progress without a new replica, and still
fails.
