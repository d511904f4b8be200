# M526: an absent worker's rule was lost if it equalled that of the worker that reported it

**Found by** an independent model's test of the fix of M508.

**How it showed.** Two workers had `keep_snapshots=1000`. One died, replacements with a lower value joined, and the other was drained and forgotten. The history was deleted.

**Cause.** A roster's update had only the rules that differ from the sender's, and the receiver took a missing rule for its own.

**Fix.** The update has the sender's rule, which applies to the entries that are new to the receiver. A forgotten worker gets an invalid rule instead.

**Limit.** A stored entry does not say whether its worker drained, was replaced or was forgotten. So a restarted sender passes on its own rule for none of those.

**Tests.** `MixedRetentionTest.ReplacementsKeepTheRuleThatAnAbsentWorkerSharedWithForgottenOnes`, `RosterRulesTest.AJoinerGetsTheSendersRuleForAbsentWorkersThatAreNotForgotten`.
