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
is led by `StepTasks::SetAssignment`, which is linear in the window. This cost remains. It has no test, because tests do not measure speed.

**Test.** `test_the_most_validation_microbatches_give_the_trainers_loss`.
