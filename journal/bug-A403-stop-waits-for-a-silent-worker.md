# A403: `stop` waited two hours for a silent worker

**Found by** an independent model's test.

**How it showed.** The worker that `stop` had asked was paused during the save. The command hung, and the run went on.

**Cause.** The reply comes only when the worker has ended, and nothing came before it.

**Fix.** The worker reports progress at once and then each second. After 20 s of silence the client asks another worker of that side, and
lists the silent one as unreachable. Workers of earlier releases report nothing, so the short timeout starts with the first report.

**Tests.** `QueryProgressTest.AStopReportsProgressUntilItsReply`, and `test_stop_asks_another_worker_if_the_first_falls_silent`.
