# A7: validation took quadratic time

**Found by** an independent model's test.

**Symptom.** 16,384 validation microbatches took over 240 s, and their assignment could exceed 1 MiB.

**Cause.** Assignments, subscriptions and reports listed every microbatch, and were rebuilt after each one.

**Fix.** Validation microbatches that share a training microbatch's route form a group. Groups are assigned as sets, and their
losses, which are integers, are reported as sums. The last stage requests 64 microbatches at a time, and the others keep their
last 64 outputs. Cost: the loss of a replica repeats its unfinished groups. A leader's round is still linear in
`training.microbatches`.

**Test.** `test_the_most_validation_microbatches_give_the_trainers_loss`.
