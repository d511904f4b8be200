# H114: A replacement of the same name makes the advice to roll back late

**Found by** an independent model's test.

**How it showed.** Two workers of one faulty machine committed wrong steps from step 1. The leader died, and was replaced under its name on a healthy
machine. After the other worker was outvoted, `status` said "commits from step 24 on", so the advised rollback keeps wrong steps. If the replacement
has another name, `status` names step 1. No other worker had restarted.

**Cause.** `InvalidationLog::RecordExcludedWorker` (src/protocol/commit/invalidation_log.cc) reads `first_unaudited_step` from the membership records at
the time of the exclusion. Records are kept by name, so that of the replacement has overwritten the only one with step 1.

**First fix.** Each worker took over the earliest such step of the workers on its machine. The step was still lost if no other worker ran
there at the same time. It also missed the gradients of a lone replica whose total a joiner had applied, and the steps between audits.

**Fix.** Each receipt names the machines whose update, sample or validation no second machine has reproduced (`ListUnauditedMachines`).
`UnauditedStepLog` keeps the first such step of each machine and run. It travels in `CommitUpdate`, and a worker appends no record until its
metadata has that table. The advice is computed from the table and the excluded machines at each `status`, so steps that arrive after a
partition count. A reboot changes a machine's ID, so a worker copies the entries of its previous ID. Metadata of earlier releases is imported.

| option | result |
| --- | --- |
| A field of the commit record | The digests would depend on the schedule |
| The table in `Gossip` | Sent with every step, and it grows with each machine that ever ran alone |
| A file per run beside the log | Forks would have to copy it. `metadata` already outlasts forks, and has a second copy |

Cost: one write of the metadata before the first commit that a machine computes alone. Limit: a faulty machine that is rebooted and
emptied at once is a new machine, unless it has `--machine`.

**Test.** `test_advice_survives_the_replacement_of_the_first_leader`, `test_advice_survives_a_replacement_before_the_next_worker_of_the_machine`,
`CommitRuleTest.NamesEachMachineWhoseResultNoOtherHasReproduced`.
