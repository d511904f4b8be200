# A503: survivors that restarted before a takeover never took over

An independent model's tests found it.

**How it showed.** (a) All workers went down at step 130 of 100,000, and two of six returned. (b) The survivor of two machines restarted, and the other was forgotten. Both stalled without a limit.

**Cause.** (a) The rule against repeating a finished run ([A230](audits-and-takeovers.md)) ignored how far away the end was. (b) The rule against a lone machine (H220) ignored `forget`.

**Fix.** (a) At its start, a worker computes from `commit_timing` whether machines four times as fast could have finished since its last commit, with two minutes for the clock's error. If not, the rule does not apply.
(b) A lone machine takes over if it knows of absent workers, and all have drained or are forgotten.

**Test.** `test_takeover_after_restart.py`, and `CommitTimerTest.ARunMayHaveEndedAfterAQuarterOfItsRemainingTime`.

**Cost.** After a longer outage, near the end, or with an empty worker as coordinator, a minority still waits for `forget`, which its warning now names. A fixed number of remaining steps was rejected, because a worker may be down for all of a long run.
After a drain of the whole cluster, a machine that starts 30 s before all others may now take over alone, as two machines already could. Its steps are recorded as unaudited.
