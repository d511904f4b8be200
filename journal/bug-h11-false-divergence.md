# H11: one machine's NaN ended the run as a divergence

**Found by** an independent model's test.

**Symptom.** One flipped exponent bit in a gradient message, or NaN gradients on one of four replicas, ended all workers.

**Cause.** The task was repeated only on the same worker, from the same received input.

**Fix.** The first non-finite task of a step starts a new epoch, so all stages compute its inputs again. If it recurs, the worker
is replaced as in [A1](bug-a1-local-error-ends-run.md). The run ends if a second machine fails in that step, or none can try.
A worker exits at its third non-finite result that others did not have. Cost: a real divergence is reported one repeated
step and at least 5 s later.

**Still open.** A sender that corrupts its messages again after the repetition fails its receivers. Unless an audit excludes
it within 5 s, the run still ends as a divergence.

**Tests.** `JobFailureTest.ANonFiniteTaskIsRepeatedFromNewInputs` and `AnErrorOnOneMachineDoesNotEndTheRun`.
