# A15: a path that dropped one connection's packets stalled the run

**Found by** an independent model's test.

**Symptom.** With a path-MTU black hole to one of three replicas, nothing committed. One silent connection cost 30 s.

**Cause.** Heartbeats on the other connection kept the session open for 20 timeouts, and the next session had the same fault.

**Fix.** A session closes if the kernel has retransmitted a packet three times, and it then stays unacknowledged for the session's
timeout. From then on the worker sets `TCP_MAXSEG` to 1,200 on new connections, which limits both directions, so the path works
and the replica is kept. Cost: up to 1% more header bytes on that worker until it restarts. A proxy hides the retransmissions,
so the limit of 20 timeouts remains there.

**Test.** `TransportTest.APathThatDropsLargePacketsGetsANewSessionWithSmallOnes`.
