# H14: `verify` failed a correct run for an unused result

Found by an independent model's test.

**Symptom.** A faulty worker added wrong gradients to its sum and died. Another recomputed them, and `verify` reported a
divergence.

**Cause.** Any two results of one task in a committed step were a violation.

**Fix.** `ResultUsage` derives which result the step used: a message that was decoded, or a gradient of a process that
added every microbatch of a sum in the update. The conflict is a note if only one worker has the unused result, and no author of
the used one was excluded. The simulator keeps the strict rule.

**The first attempt** also required that the unused result's worker was excluded, was outvoted or ended during the step,
so that a wrong commit which a sound worker had contradicted would stay a violation. But a worker's end says nothing about
which result is right, and a transient fault of a worker that continued still failed a correct run. The logs of the two
cases are equal, so neither is evidence of a broken promise. The note names both workers, and the check that decides.

**Limits.** If the used result is the wrong one and its worker is never excluded, `verify` prints only the note. If both
workers added every microbatch of one sum, the events do not show whose sum was used, and that remains a violation. To
decide either case, the leader would have to audit every microbatch that two workers have summed. That was not built.

**Tests.** `test_verify_accepts_an_unused_gradient_of_a_worker_that_continues`,
`VerifierTest.AnUnusedGradientIsANoteUnlessTheLogsImplicateTheUsedOne`,
`VerifierTest.ADivergentMessageOfAWorkerThatEndedIsAViolationOnlyIfItWasDecoded`.
