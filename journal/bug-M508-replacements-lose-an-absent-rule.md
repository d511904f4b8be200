# M508: an absent worker's settings were lost once the workers that had met it were replaced (partly fixed)

**Found by** an independent model's test of the fix of M413. The only worker with `keep_snapshots = 1000` was killed, and the other was drained. Their replacements deleted the history within 45 s.

**Cause.** `RetentionReport::absent_rules` has no names, so a joiner followed such a rule, but neither stored nor forwarded it.

**Fix.** If a joiner hears of one such rule, and its roster has one absent worker that it has not met, it stores the rule under that name (`PolicyMerger::InferRuleOfUnseenWorker`).

**Still open** with several such workers or rules. Storing the rule under every candidate would pass it on for ever in a cluster with daily preemptions. The full fix is to make
`absent_rules` a map by name, which then replaces the inference. Until then, pin the steps, or give the replacements the higher settings.

**Tests.** `MixedRetentionTest.ReplacementsKeepTheRuleOfAnAbsentWorkerThatTheyHaveNotMet`, and `ReplacementsKeepTheRuleOfOneOfTwoAbsentWorkers`, which expects the failure.
