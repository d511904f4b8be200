# S4: false `overdue` alerts

**Found by** an independent model's test.

**Symptom.** A worker that rejoined shortly before a commit reported the next one as overdue. So did the phase `mirroring`.

**Cause.** The time from catching up to the next commit counted as the usual interval, and nothing checked that a commit was due.

**Fix.** `CommitTimer` does not trust the first interval after a start. Nothing is overdue after the final step.

**Tests.** `CommitTimerTest`. The phase `mirroring` has no test of its own.
