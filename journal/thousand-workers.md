# A thousand workers on one machine

## The question

Do 1,000 processes start, lose a tenth, gain a tenth, lose a site and commit `train`'s digests? Only then are 1,000 machines worth their cost.

`benchmarks/many_workers.py` used `launch`, which skips the search for a stored run and gives each worker other `--join` addresses. It now starts `farpipe worker` in three network namespaces, with the same three
addresses for all. The machine had 32 cores, of which other jobs took a third to a half. Each figure is one run.

## What grew

| per worker, median / maximum | 100, before | 300, before | 1,000, after |
| --- | --- | --- | --- |
| Microbatches | 200 | 600 | 64 |
| CPU seconds until the first commit | 0.65 / 3.8 | 1.5 / 11.3 | 1.5 / 10.8 |
| CPU seconds per step | 0.07 / 0.18 | 0.11 / 0.68 | 0.11 to 0.19 / 0.7 to 1.2 |
| Descriptors, two per session | 60 / 94 | 68 / 154 | 54 / 146 to 298 |
| Resident MiB | 32 / 57 | 36 / 85 | 38 / 106 |

The maximum at the start is a `--join` address. Two thirds of its time were TLS handshakes, of about 2.5 ms each on a host whose OpenSSL configuration prefers P-384. The product follows that configuration, so
the fix is fewer handshakes.

| cause | change | gain by itself |
| --- | --- | --- |
| Before a new run, each joiner asked all three addresses five times a second, until those had asked each other through the same queues | A worker that 32 others have dialled says so. A joiner then leaves the search to it, and asks again every 2 s. Once it runs, it answers for the addresses of its run's members | In the simulator of starts, with one address late by 10 s: about 7,000 handshakes at one address when half of 300 joiners still asked, and under 1,200 now |
| A first attempt that had no answer after 0.5 s was followed by the next address | An empty worker waits 2 s. A crowded one never backs off | Not measured apart |
| Each new node dialled all `--join` addresses before its first session had delivered a record | It waits for those records, for up to 4 s | Not measured apart |
| Each of a record's eight copies was built, encoded, compressed at level 5, decoded and validated | It is encoded once per flood, and decoded only if its header is new. Bundles use level 1 | Not measured apart |
| Each change of a worker's ring sessions was flooded | A change that makes nobody reachable or unreachable waits 4 ms per worker | Floods went from a third of the CPU time to a tenth, but the two profiles cover different parts of a start |
| With many slow workers, each event searched for the coordinator in quadratic time | It is computed with the routes | 5% of the CPU time |
| The list of absent workers took the product of the absent and the reachable ones | A set | Not measured |
| Starved workers took their late echoes for a slow network. That moved leaders and work, and added load | A probe during which the process stalled decides nothing | About 100 to 130 of 1,000 workers had the verdict, against 580 to 870 in the runs with more microbatches |
| All 191 other machines dialled one whose network was failing | About 32 workers dial each unreachable address | Not measured |

On 192 separate machines, the first four rows took the admission of the last worker from 19 s to 6.3 to 6.8 s, and the first commit from 36 s to 21 to 23 s.

An option that was rejected: a joiner could accept the result of a peer's finished search for the same addresses. That result may be old, whereas a running member of the peer's run is evidence of now.

## Result

    benchmarks/many_workers.py --workers 1000 --microbatches 64 --output DIR --set runtime.peer_timeout_ms=15000

| phase | commit gaps, s |
| --- | --- |
| Start | 67.1 |
| No fault | 10.4, 5.6, 5.5, 7.9, 10.0, 9.9 |
| A tenth killed | 4.9, 4.5, 5.4 |
| A tenth added | 20.8, 4.8, 7.9, 3.6, 4.1, 3.4 |
| A site cut off, with the timeout of 15 s | 24.4, 14.9, 8.9 |

The commits of all 1,100 workers equal `train`'s, up to step 20. The workers kept about 19 cores busy throughout, so these times are those of a fiftieth of a core per worker, and say little about separate machines.

## What failed

- **The default peer timeout.** Before these changes, 300 workers stopped committing after a tenth had joined, in one of two runs: timeouts caused handshakes and floods, which caused timeouts. It was not tried with 1,000.
  With a few cores in all, 300 workers had no commit in 100 s even with a timeout of 10 s.
- **2,000 microbatches.** Two runs had no commit after 120 and 150 s. The second, with the first five rows, had added 87% as many gradients as a step needs. It was not repeated with the later rows.

## What still grows

Every worker stores every record, and recomputes its routes in linear time for each batch of changes: about 9% of the CPU time while reserves form. Handshakes were a quarter of it then, probably because each
departure changes the tree of reports. A `--join` address still makes a few handshakes per joiner.

`ScaleTest`'s growth of the median heap, whose limit is 97 kB, is marginal. It was 69 kB before, 72 kB now, and 60 to 107 kB in builds that differ only in timing, also without the delay of records.
Keeping no compression history for floods (76 to 115 kB) and halving that history (74 to 96 kB) saved 35 to 70 kB per worker, but none of the growth, and were dropped.
