# F30: A lagging site's replay stalls a healthy site

**Found by** an independent model's test.

**How it showed.** A site that replayed up to a fork's origin reconnected and then failed. The healthy site had followed it into the earlier run, whose data it had deleted, and waited for good.

**Cause.** The greater `ReplayState` always led, and only a leader of stage 0 could end a replay.

**Fix.** A worker that has learned of a commit of the fork within the replay delay plus 4 s answers with a greater state, so the lagging site follows it. A needed replay starts 4 s later than that. With slower steps the site still follows, so any worker also ends a replay that has had no stage 0 for 10 s while a worker lacks the data. Letting the worker without data end it at once was rejected: it would keep interrupting a replica that has the data.

**Test.** `test_a_replay_without_data_returns_to_the_fork`, `ReplayGuardTest`.
