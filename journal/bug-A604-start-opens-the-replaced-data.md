# A604: after a data fork, a start opened the replaced data first

**Found by** an independent model's tests. An empty worker downloaded the replaced corpus. After a fork from a bucket to local files, each restart waited 90 s if that bucket was silent.

**Cause.** `OpenInputs` tried the command's `[data]` first, because it may name a local copy of the fork's data, and read it in full. An empty worker also lost its peer's block digests when it restarted in the peer's run.

**Fix.** The command's tokens are read only if its files fit the fork's list. If only the command names a bucket, the fork's paths come first. A worker stores its peer's block digests with the lists when it adopts a run.

**Wrong guess.** Always trying the fork's paths first would make a worker with a local copy read the bucket.

**Twin.** `fork` opened the base run's data to verify its table, on the client and on the workers, which took 306 s with a silent bucket. If `--set` names both `data.train` and `data.validation`, it now takes the recorded table, whose weights are still checked.

**Limit.** An empty worker opens its command's data before it asks for the run, so its command must name data that it can reach. So must a CONFIG that is passed to `fork`.

**Tests.** `test_a_new_worker_does_not_download_the_replaced_corpus` and `test_a_fork_and_a_restart_do_not_need_the_replaced_bucket`.

**A regression of the fix.** A fork that named both paths took the kept weights from the first worker that answered, even one that read no data and had other weights. Only a worker that has opened the run's data now answers without verifying
(`test_a_fork_takes_no_weights_from_a_worker_that_reads_no_data`).
