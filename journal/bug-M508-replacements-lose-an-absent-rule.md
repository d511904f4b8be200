# M508: an absent worker's settings were lost once the workers that had met it were replaced

**Found by** an independent model's test of the fix of M413. The only worker with `keep_snapshots = 1000` was killed, and the other was drained. Their replacements deleted the history within 45 s.

**Cause.** `RetentionReport::absent_rules` has no names, so a joiner followed such a rule, but neither stored nor forwarded it.

**Fix.** A `RosterUpdate` has the rule of each absent worker that it lists, and the joiner stores it under that name. It expires with that entry.

|option|why not|
|---|---|
|Infer the name, as the first fix did|It works only with one absent worker and one rule|
|Store the rule under every candidate|It would pass the rule on for ever in a cluster with daily preemptions|
|Names in `absent_rules`|Every flooded record would grow with the absent workers|

**Tests.** `MixedRetentionTest.ReplacementsKeepTheRuleOfAnAbsentWorkerThatTheyHaveNotMet`, and `ReplacementsKeepTheRuleOfOneOfTwoAbsentWorkers`.
