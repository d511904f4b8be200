# A503: survivors that restarted before a takeover never took over

An independent model's tests found it.

**How it showed.** (a) All workers went down at step 130 of 100,000, and two of six returned. (b) The survivor of two machines restarted, and the other was forgotten. Both stalled without a limit.

**Cause.** (a) The rule against repeating a finished run ([A230](audits-and-takeovers.md)) ignored how far away the end was. (b) The rule against a lone machine (H220) ignored `forget`.

**Fix.** (a) At its start, a worker computes from `commit_timing` whether machines four times as fast could have finished since its last commit, with two minutes for the clock's error. If not, the rule does not apply.
(b) A lone machine takes over if it knows of absent workers, and all have drained or are forgotten.
(c) Each worker's record has its answer to (a), and one reachable worker's suffices. Before, an empty coordinator, which has no timing, prevented the takeover.
Its first test passed without the fix: an empty worker counts the absent ones only after up to 10 s, so with a shorter `runtime.rebalance_delay_ms` it does not apply the rule of A230 at all.

**Open.** If the run may have ended, a minority waits for `forget`. Its disks are the same whether the others have finished and exited, or have failed, so no rule can both take over here and wait there.
A timeout would only bring A230 back later. `test_a_restarted_minority_takes_over_although_the_run_may_have_ended` is an expected failure.

**Test.** `test_takeover_after_restart.py`, and `CommitTimerTest.ARunMayHaveEndedAfterAQuarterOfItsRemainingTime`.

**Cost.** After a longer outage, or near the end, a minority still waits for `forget`, which its warning now names. A fixed number of remaining steps was rejected, because a worker may be down for all of a long run.
After a drain of the whole cluster, a machine that starts 30 s before all others may now take over alone, as two machines already could. Its steps are recorded as unaudited.
