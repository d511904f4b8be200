# A411: different values of `runtime.peer_timeout_ms` closed healthy sessions

**Found by** an independent model's tests.

**How it showed.** During a rolling change of the setting, a worker with 1.5 s kept closing its idle session to one with 600 s: "no input for 1500 ms".

**Cause.** Each end paced its heartbeats, and the timer that sends them, by its own timeout.

**Fix.** A hello has its sender's timeout. Both the heartbeats and the timer follow the shorter of the two. Each end still closes a silent
session after its own timeout. Agreeing on the longer one was rejected: one worker's setting would then delay the others' detection of its loss.

**Test.** `MixedTimeoutsTest`. **Cost.** A few bytes per hello.
