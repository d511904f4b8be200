# A402: workers that return from a partition make a healthy cluster repeat its steps

**Found by** an independent model's tests.

**How it showed.** With a commit interval above 1, a site that was cut off began a replay of its own. On its return, all other replicas dropped their states and repeated
every step since the last commit. On real processes that took a few outages. In the simulator it happened in 22 of 24 runs, with about 175 repeated updates each.

**Cause.** A leader waits `runtime.replay_delay_ms` before a replay, so that a late report does not cause one. Two paths skipped that wait for replicas that had never been through it:

1. A leader follows another stage's replay at once. The returning leader announced its replay before it had the reports of its stage's other replicas.
2. The returning leader itself kept replaying for a round trip after those reports, and gave their senders its base step.

**Fix.** `ReplayGate` makes the wait one per replica. A replica that would have to discard its states gets no assignment of a replay until it has been in the leader's view, with
some stage lacking the step, for the delay of that kind of replay. It keeps reporting its states, so a needless replay ends within a round trip. The wait that it has heard of
from earlier leaders counts. A replay of a few steps has no wait, as before.

| rejected | why |
| --- | --- |
| Never follow another stage's replay | A new leader would stop a real replay for 10 s, and make its replicas discard their part of it |
| End the replay when a replica with the agreed state appears | The other stages may still lack that state, and the replay would start again |
| Close `ReportGate` again | It covers only the first path, and only if the returning leader learns of all replicas at once |

**Cost.** A replica that returns with later states during a real replay joins it up to 10 s later. The replay does not wait for it unless it is the stage's only replica.

**Test.** `ReturningReplayTest` fails in all 8 cases without the fix.
