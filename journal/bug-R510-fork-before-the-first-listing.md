# R510: a plain fork of paused workers replaced a finished run in a silent bucket

**Found by** an independent model's test of the fix of [R509](bug-R500-fork-behind-the-archive.md). The bucket accepted connections and sent nothing. `fork` started at step 141 of an outdated worker, and the archive later deleted the finished step 600.

**Cause.** `ClusterFork::CheckArchive` refused only if the listing had failed, and a timeout sets no error for minutes.

**Fix.** Without `--fork-at`, the command polls each paused contact until it has listed its archive, and refuses after 15 s.

**Cost.** A worker reports its first listing only after its first upload, if one is due. During a long one, the command must be repeated or needs `--fork-at`.

**Test.** `test_paused_workers_with_a_silent_bucket_are_forked_only_with_a_step`.
