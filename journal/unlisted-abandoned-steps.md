# A fork deletes only what its command listed

**Problem.** The client decided whether a fork was safe, and every worker then deleted whatever the fork had abandoned. One `fork` through stale workers took a
cluster from step 1,079 to 73, and retention deleted the rest (F400). A live fork also abandoned the steps that committed while it ran, without naming them (F404).
Quorums make that rarer, but a majority can be behind too. An independent model's tests found both.

**Decision.** The fork's record has `listed_steps`: exactly the steps that the command printed. They are not part of the run's ID. `HasAbandonedStepExpired`
(src/store/abandoned_retention.cc) is the one function by which `train`, workers and the archive delete, and it lets a step expire only if a fork has listed it, a safe
snapshot of the current run has reached its number, or the user has released it. A release is a removal entry among the pins, so it is stored, replicated and
archived as they are. A listing and a release end if the step returns to the lineage.

A live rollback lists under its lease on all steps, and keeps the listed ones leased until the switch, so each can still be pinned. Steps that lack a stage are printed apart.
After the switch, the command names the commits that it has missed.

|option|why not|
|---|---|
|Each directory pins its last steps when it switches|That is a write which must precede the record, and a full disk refuses it. Every deliberate rollback would keep two states per stage for ever|
|Record only the highest listed step|An absent worker's steps below it would be deleted, although nobody has seen them|
|Workers refuse a fork that abandons their commits|The run would split, and a deliberate rollback would need every worker|
|List the uncommitted checkpoints too|A running or absent worker may have committed them. Only a fork of a locked output directory lists them|
|Mirror the unlisted steps|It would send states across the links after every live fork. A pin does it on request|

**Cost.**
- Unlisted steps take disk space until they are passed or released. The same holds for a step that only the archive has, which `pin --remove` does not see.
- A fork of release 074dfce0 has no list, so all that it abandoned and has not deleted yet is unlisted.
- The record grows by one entry per listed step, and a worker's flooded record by up to 64 entries while it has unlisted steps.

**Tests.** `test_fork_through_a_stale_majority_can_be_undone` and `test_train_keeps_unlisted_steps_until_it_passes_them_or_they_are_released`, which both fail without the rule;
`UnlistedStepsTest` in the simulator; `UnlistedStepTest`. `Cluster::CheckUnlistedFiles` checks the rule after every disk job of every seed.
