# F400: Stale workers roll the cluster back

**Found by** four independent tests of a model.

**How it showed.** A plain `fork` through restarted or cut-off workers that store every stage took a cluster from step 1,079 to 73. The others followed, and retention deleted their later steps.

**Cause.** `ClusterFork::MayBeStale` took "has timed a step" or "every stage has a leader" for "is current". Both hold for any group that hosts every stage. The check ran once, and `QueryWorkers` then turned every error into an absence.

**Fix.** `MayBeStale` and the three checks around it are gone. Each worker reports its roster (`RosterReport`), and `ForkQuorum` decides from those alone; the table is in [the manual](../docs/steering.md#absent-workers). It decides after the first round, and again under the lease, just before the switch. The other half of the fix is that a fork deletes [only what its command listed](unlisted-abandoned-steps.md).

- **Met since the start.** A switch to a fork restarts the process, so `AdoptedRun` carries the names that it had met. Otherwise every second fork beside a dead machine would need `--fork-at`.
- **Empty workers.** Those that started without a roster count only if they have met every absent worker (F508). One stale worker and two new ones are no majority against two others.
- **A refusal is no absence.** An error from a worker that still answers on its route ends the command. `--force` turns it into a warning, except for the lease.
- **Two commands at once.** The lease for a fork is exclusive. Two majorities share a worker, so at most one command succeeds. One that fails releases its lease.
- **A shortened log.** `CheckLogHasLastStep` ran only if the first contact was paused. It now runs for every fork without `--fork-at`.

**Options that were dropped.** Requiring that a majority has met each absent worker refuses a plain fork after one death and one restart among three workers. Counting an overdue commit as a stall refuses a fork during the timeout of a suspended worker. Leaving drained or forgotten workers out of the count lets two halves fork, as [draining.md](draining.md) explains.

**Cost.** Half of the workers, such as one of two sites, need `--force`, also after `farpipe forget`. After a restart of the whole cluster, a dead machine makes `--fork-at` necessary for 24 hours. A killed command can block forks for 60 s. A majority can still be behind a faster minority that is cut off.

**Not covered.** `fork` on the directory of a stopped `launch` assumes that all of the run's workers have their directories there.

**Tests.** `ForkQuorumTest`, `LeaseTableTest.OnlyOneClientAtATimeHoldsALeaseForAFork`, and in `test_fork_quorum.py`: `test_restarted_workers_do_not_fork_without_options`, `test_worker_that_refuses_is_not_taken_for_an_absent_one`. `test_majority_forks_twice_without_a_dead_worker_and_without_options` guards against a rule that is too strict.
