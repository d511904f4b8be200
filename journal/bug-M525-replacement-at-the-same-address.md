# M525: a replacement at the same address ended the dead worker's rule

**Found by** an independent model's test of the fix of M508.

**How it showed.** The worker with `keep_snapshots=1000` was reinstalled under another name with a lower value. Within 50 s its snapshots were gone from all disks.

**Cause.** The rules used the list of absent workers for the status, which omits a worker whose address another one has.

**Fix.** `PolicyMerger` and the roster's updates include replaced workers. The status lists such a worker as departed while its rule differs, so that `farpipe forget` finds it.

**Tests.** `test_a_replaced_worker_keeps_its_rule_until_it_is_forgotten`, `RosterRulesTest.AReplacedWorkerIsReportedAndSentWhileItsRuleApplies`.
