# M527: status 0 although retained snapshots were only in a site that was away

**Found by** an independent model's test of the fix of S504, which caused it.

**How it showed.** A worker with `keep_snapshots=1000` joined one side of a partition. The other side learned its rule after the healing, lost that site, and exited with 0 without its snapshots.

**Cause.** A worker recorded the step at which it first saw a rule, and excused the earlier snapshots. The rule had been in force on the other side long before.

**Fix.** It records the step at which it last reached all workers that have not left (`Context::absence_start`). That is stored, so it survives a restart during the partition.
A process counts as cut off from its start, and after each absence, until it has reached all workers for one peer timeout.

**Option that was dropped.** Keeping the earliest observation needs one from the other side, which may be lost before it arrives. A worker that was down for long would also date every change too early.

**Cost.** One write of `metadata` once the log has grown by a commit interval and `kMaxUncommittedSteps` during an absence, and one when that ends. If settings change while a worker is away, the snapshots that they would have kept since it left can cause a false status 5, as in earlier releases.

**First version.** It wrote at the start of every absence, also of those during a cluster's start. That shifted simulated schedules, and three tests failed: `FixedBatchTest.ALargerClusterIsNoSlowerIfTasksLimitTheStep`, `SiteChoiceTest.ThreeSitesAreNoSlowerWithLongRoundTrips` and seed 22.
The causes were not found. In seed 22, step 4 was saved on two disks per stage and committed early, 15 s after the last drain, and the checker looked for copies of step 5.

**Test.** `LateRuleTest`, with and without a restart.
