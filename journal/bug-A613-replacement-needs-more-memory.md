# A613: an empty worker was refused for the memory of a new run's defaults

**Found by** an independent model's test.

**How it showed.** An upgraded run needed 189 MiB. The same command with an empty directory exited: it "needs at least 245 MiB".

**Cause.** An empty worker checks a provisional definition before it has met the run, and a new run would delay microbatches.

**Fix.** If the worker has enough memory and disk space without that default, it starts no new run, but may join one. It joins none that delays microbatches.

The first version checked the run's needs only after it had recorded the run. A test of that fix found that the refused worker then kept the run's settings, and that a small disk was only a warning.

**Rejected:** postponing every such refusal until the run is known. A worker that is too small for any run would then wait for its `--join` addresses, instead of exiting at once.

**Limit.** A replacement in a run that a fork has made smaller needs the fork's settings in its configuration.

**Tests.** `test_replacement_limits.py`.
