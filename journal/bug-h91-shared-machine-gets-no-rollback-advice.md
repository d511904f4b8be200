# H91: Wrong commits of two workers on one machine are not named

**Found by** an independent model's test.

**How it showed.** A stage had two workers on one faulty machine, and no other machine could host it. They committed wrong steps. Two new machines
then outvoted both, and the run continued from the wrong state. `status` said only "its results were wrong", without the steps or the rollback.

**Cause.** `StageCommitter::DropAgreedSteps` records `first_unaudited_step` only for a state with one author. It counts workers, not machines.

**Fix.** The leader records the first step whose authors do not span two machines. Only the leader stores that step, so the advice appears once that
worker is excluded. On a cluster of one machine it also appears for steps that two workers computed.

**Test.** `test_exclusion_names_the_steps_that_one_machine_committed_alone`.
