# A604: after a data fork, a start opened the replaced data first

**Found by** an independent model's tests. An empty worker downloaded the replaced corpus. After a fork from a bucket to local files, each restart waited 90 s if that bucket was silent.

**Cause.** `OpenInputs` tried the command's `[data]` first, because it may name a local copy of the fork's data, and read it in full. An empty worker also lost its peer's block digests when it restarted in the peer's run.

**Fix.** The command's tokens are read only if its files fit the fork's list. If only the command names a bucket, the fork's paths come first. A worker stores its peer's block digests with the lists when it adopts a run.

**Wrong guess.** Always trying the fork's paths first would make a worker with a local copy read the bucket.

**What remains** is [A607](bug-A607-silent-replaced-bucket.md).

**Tests.** `test_a_new_worker_does_not_download_the_replaced_corpus` and `test_a_restart_does_not_contact_the_replaced_bucket`.
