# S106: `stop` through a new worker still names step 0 during a slow start

**Found by.** An independent model's test of the fix of S70. It breaks P52 and P65, and the manual's "names no step if that takes too long".
Release 0.3.0 has it too.

**How it showed.** A run had 40 commits. Its workers took over `disk_timeout_ms` to open their stores, and `stop` through a new worker printed
"Stopped after step 0". Through a stale worker it printed that worker's step 5. With a start within the timeout, it names the last commit.
It also printed step 0 when every read of the commit logs failed.

**Cause.** After the timeout, a worker counts as `ready` although its log is unread, so `StopSaver::IsLogUnread` ends the wait.
`FormatStopResult` omits the step only in the phase `starting`, which requires that the answering worker's own store is closed or that it
is fetching. It ignores the peers that report `kSlowOpenError`.

**Fix.** `stop` names no step if it knows no commit and a reachable worker has a disk error, or if a worker is still opening its store and
the workers with working disks lack a stage. Other disk errors do not say whether the log was read, so in that state `stop` names the step
that it knows, and the workers whose logs may have later commits. The reply to `stop` listed the workers' errors from before the wait, which
defeated a first attempt; it now has their current disk errors.

**The remainder.** Through a stale worker whose peers' disks failed or hung at their start, `stop` still printed "Stopped after step 2" and
a warning. The error of a disk whose store is not open now says that its log is unread, and `stop` then names no step. A flag in `WorkerInfo`
would have done the same, but the text also tells the reader of `status`.

**Test.** `test_stop_through_a_stale_worker_names_no_step_while_the_other_disks_have_failed`, `test_stop_through_a_new_worker_names_no_step_while_logs_are_unread`, `test_stop_through_a_stale_worker_names_no_earlier_step`.

## Peers that exit first

On a loaded machine two of the tests printed a stale worker's own step. The reply took disk errors only from workers that were still reachable,
and a busy disk makes the requester linger for longer than its peers. Killing the peers 0.1 to 0.25 s after the request gave the stale step in 4 of 4 runs;
suspending the requester did not. `QueryServer` now records the errors at the request and before each session closes (`StopReplyTest`).
