# F522: workers that joined just after a partition began were voters

**Found by** an independent model's test of the fix of F508.

**How it showed.** a was cut off from b and c, and d and e joined it 1 s later. Both sides forked without an option.

**Cause.** a sent the records of b and c until its sessions timed out, and any record counted as a meeting.

**Fix.** A worker without a stored roster has not met one that it loses within four peer timeouts of its join, unless that one's record lists it as a neighbour or is draining (`WorkerRoster::TrackStaleRecords`). The entry is stored as second-hand.

**Option that was dropped.** An acknowledgement from every worker would flood one record per worker at each join.

**Wrong guess.** A first version ran in `UpdateAbsences`, which runs only every 10 s, and so missed the loss.

**Limits.** A joiner that has a stored roster still counts stale records. A real loss in those first seconds can make `--force` necessary.

**Test.** `RosterRulesTest.AJoinerHasNotMetAWorkerWhoseRecordMayBeStale`.
