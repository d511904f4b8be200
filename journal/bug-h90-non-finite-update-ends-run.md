# H90: A non-finite update on one of two replicas ends the run

**Found by** an independent model's test.

**How it showed.** Two stages had two replicas each, on four machines. The update of one replica read a NaN. All workers exited with "The run
diverged" and the advice to lower the learning rate, although the other replica had computed that step and the next, and two further machines could
have hosted the stage. The manual says that the run stops only if a second machine fails too, or none can try.

**Cause.** `StageCommitter::JudgeFailedUpdates` fails the run at once if fewer than three machines host the stage. It neither waits for the other
replica's state nor recruits a third machine; the fix of H11 covers only tasks.

**Fix.** A failed update asks the coordinator for auditors, as a suspect does. If three machines can host the stage, the leader waits up to 60 s for
them to take it, and their votes decide. With fewer machines or without guests, the run stops as before, because no majority is possible. Cost: a real
divergence in the update of a stage's only replica is reported one state transfer later.

**Test.** `test_non_finite_update_of_one_replica_does_not_end_the_run`.
