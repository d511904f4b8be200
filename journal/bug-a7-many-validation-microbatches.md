# A7: validation took quadratic time

**Found by** an independent model's test.

**Symptom.** 16,384 validation microbatches took over 240 s, and their assignment could exceed 1 MiB.

**Cause.** Assignments, subscriptions and reports listed every microbatch, and were rebuilt after each one.

**Fix.** Validation microbatches that share a training microbatch's route form a group. Groups are assigned as sets, and their
losses, which are integers, are reported as sums. The last stage requests 64 microbatches at a time, and the others keep their
last 64 outputs. Cost: the loss of a replica repeats its unfinished groups. A leader's round is still linear in
`training.microbatches`.

**Training microbatches.** Their assignments are sets, and a placement takes two bytes each. With a tiny model on loaded cores, a step
of 16,384 committed after 41 s, against 12 s in `train`. Three workers took 80 s of CPU time for it, and 14 s for 4,096. The profile
is led by `StepTasks::SetAssignment`, which is linear in the window. 
**A second attempt.** Each round looked every item and subscription up in a tree of all the step's microbatches, and allocated every item again. A hash table and reused items
cut the three workers' CPU time for 8,192 microbatches from 47 s to 35 s, with the same schedule and digest.

The rest is a constant factor: a round is linear in the window, which has 64 to 1,024 microbatches, however many the step has. On loaded cores, the first round trip took 165 ms, so the window grew to 378.
A fixed window of 64 took 28 s before this change, but would leave a long, fast path idle. Removing the factor needs incremental requests and demand in every layer of the replica.
It matters only while a task takes less time than a round, about a millisecond. It has no test, because tests do not measure speed.

**Test.** `test_the_most_validation_microbatches_give_the_trainers_loss`.
