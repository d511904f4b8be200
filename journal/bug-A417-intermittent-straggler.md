# A417: a replica that keeps stalling costs more than a dead one

**Found by** an independent model's tests.

**How it showed.** One of three replicas was suspended for 0.7 s of each second. The run made 1.2 steps per second, against 3.7 with that replica dead.

**Cause.** The scheduler knew only the times of tasks, and `SpeedEstimator` drops the few interrupted ones as outliers. The worker kept its share, its part of the reduction,
its audits and its roles, so each step waited for the end of a stall. A leader's stalls stopped its whole stage.

**Fix.** `StallDetector` lets a worker notice its own stalls: a round of its event loop is late, or two peers of its site do not answer a ping. If three stalls have cost a fifth of the time,
its record says so until they have cost less than 7%. It is then treated like a worker with a slow network, and gets no role, microbatch, audit or transfer that another can take.

| question | choice | rejected |
| --- | --- | --- |
| Who measures? | The worker | The leader: it may be the straggler, a suspended replica's reports are stale, and a replica that waits for another stage looks late too |
| Which stalls count? | Those over 0.1 s and a tenth of a step | Shorter ones cost about their share of the CPU, which the shares already follow |
| What follows? | It stays a replica without work | A withdrawal: it gives up a copy for 5 minutes, which is too much for a machine that was overloaded for a moment |
| When does it ping? | After the silence of a whole step, and after 0.1 s once it has seen a stall | Every 2 s: that found shorter outages too, but adds traffic to every healthy run |

The commit rule is unchanged. The worker still audits where no other machine can, and the coordinator still makes it a guest of a stage that lacks a second machine or has a suspect.
Auditors are now also chosen last among workers with a slow network, which had the same gap.

**Measurements.** Simulated goodput over that with the replica dead, from 10 to 30 s after the fault begins. Two stages have three replicas each, and a step takes 0.3 s.

| fault | replica | before | after |
| --- | --- | --- | --- |
| Suspended for 0.7 s of each second | No role | 0.54 | 0.98 |
| For 0.5 s of each second | A leader | 0.67 | 0.98 |
| For 2 s of each 2.3 s, so that its sessions time out | The coordinator | 0.87 | 0.98 |
| No packets for 0.7 s of each second | A leader | 0.48 | 0.98 |

**Cost.** After its last stall of 0.7 s, a worker stays without work for about 30 s.

**Open (A570).** Network outages that are shorter than a step, or of a worker with fewer than two peers in its site, are not detected. A leader without packets for 0.21 s of each 0.3 s gives 0.63.

**Test.** `IntermittentStragglerTest`. Its first four cases fail without the fix.
