# A407: replicas behind a slow connection keep their microbatches

**Found by** an independent model's tests, once: they kept them for 17 s while others were idle.

**How it showed.** In the simulator, two sites compute one stage, and one direction of their link drops from 1,000 to 4 Mbit/s. Each step then took 22 to 39 s, although
the site that had the total needs 2 s alone.

**Cause.** Microbatches leave a site, or a replica of a large stage, only if their owner is overloaded. That depended only on the times of its tasks, and a replica that waits for its total runs none.

**Fix.** A member is also overloaded once it has lacked the step's parent state for a usual step, and at least 1 s. A shorter lag is that of a link, and the same in all stages. The steps above take 2 s.

**Open (A571).** A replica that has summed its microbatches keeps them. If its own connection then becomes slow, that one step waits for its sum: 28 s at 4 Mbit/s, where a dead replica costs the peer timeout.

**Test.** `LateReplicaTest.ReplicasBehindASlowConnectionLoseTheirMicrobatches` fails without the fix.
