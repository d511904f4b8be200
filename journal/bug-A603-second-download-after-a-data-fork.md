# A603: after a live data fork, stage 0 downloaded the corpus again

**Found by** an independent model's tests. Adding 0.2 MB to 40 MB at 2 MB/s stopped the commits for 43 s.

**Cause.** The check kept its block digests only in memory, and the switch restarts the process.

**Fix.** Except in a dry run, the check of changed data stores them, for local files too. It does so at once, because a peer may tell the worker of the fork before the client does. An index is keyed by its files' versions, so one without a fork misleads nobody.

**Cost.** A fork that is refused after the check leaves its index, 16 bytes per 65,536 tokens. The client and each worker of stage 0 still read a changed source once, in full, while the run continues.

**Test.** `test_the_switch_does_not_download_the_corpus_again`.
