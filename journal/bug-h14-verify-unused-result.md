# H14: `verify` failed a correct run for an unused result

Found by an independent model's test.

**Symptom.** A faulty worker added wrong gradients to its sum and died. Another recomputed them, and `verify` reported a
divergence.

**Cause.** Any two results of one task in a committed step were a violation.

**Fix.** `ResultUsage` derives which result the step used: a message that was decoded, or a gradient of a process that
added every microbatch of a sum in the update. The logs cannot say which result is right, so accepting every unused
result would also pass a wrong commit that a sound worker had contradicted. The conflict is therefore a note only if the
unused result's worker was excluded, was outvoted or ended during the step, and no author of the used one was excluded.
Two limits remain. A transient fault in an unused result of a worker that continues is still a violation. If a sound
worker dies and a faulty one recomputes its microbatch and is never excluded, `verify` prints only the note. The
simulator keeps the strict rule.

**Why the first limit stays.** Its logs equal those of a wrong commit that one sound worker contradicted, which
`AnUnusedGradientOfAWorkerThatEndedIsANote` requires to be a violation. Only a third result can separate the two cases.
`verify` usually lacks the parent state and the messages to compute one, so the leader would have to audit every
microbatch that two workers have summed. That was not built.

**Tests.** `VerifierTest.AnUnusedGradientOfAWorkerThatEndedIsANote`,
`VerifierTest.ADivergentMessageOfAWorkerThatEndedIsAViolationOnlyIfItWasDecoded`.
