# H227: a suspect's total commits after its death

**How it showed.** One of a stage's two replicas turned faulty within a step, after its sample. Its audit and its state disagreed with the other replica,
both became suspects, and it died. Guests reproduced the two samples, reused the total, and committed it with the suspect's wrong terms. It needs no
divided update.

**Cause.** The differing results existed only in the leader's evidence. The suspicion outlived that leader, but it only demands audits, and those cover samples.

**Fix.** A suspicion also records the epoch and the earliest step of its dispute in each stage. In that epoch the stage issues no receipt from that step on.
If no result shows the dispute any more, it times out like any other, and the work is repeated.

| option | result |
| --- | --- |
| Audit every microbatch of the suspect | A total names its samples, not its contributors' microbatches |
| Repeat the work whenever a suspect is unreachable | Each new leader would repeat it again, and the sixth repetition ends the run |
| Repeat it at once | A new leader may still get the results from the live replicas, and with them a majority |

Limit: if the leader dies before its suspicion has reached any other worker, the fault was never detected.

**Test.** `LostDisputeTest` committed a wrong step without the fix. Its first version changed only the rounding mode, which left these gradients right, and passed.
