# M504: a joiner with a shorter `commit_every` made all workers delete the steps of their `keep_last`

**Found by** an independent model's test of the fix of M413. Workers with `commit_every = 10` and `keep_last = 50` lost steps 10 to 130 after a worker with the defaults had joined.

**Cause.** The merged policy had the shortest interval and the highest count, which is no union: the joiner's commits counted against the others' `keep_last`. With intervals of 3 and 2, the multiples of 3 were not saved either.

**Fix.** A step is also saved and retained if any one rule saves and retains it by its own values.

**Test.** `MergedPolicyTest.SavesAndRetainsWhatEachRuleDoesByItself`.
