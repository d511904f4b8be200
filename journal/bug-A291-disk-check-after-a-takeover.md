# A291: after a takeover, a worker held more states than the disk check counted

**Found by** `DiskUsageTest`, on two builds: 32 states against an estimate of 27.

**Cause.** The simulator listed each worker's files at its peak. The estimate lacked two things:

- A worker that takes over other stages than those it mirrors keeps the mirrors. It then stores up to five stages, not three.
- A hosted stage has up to 10 steps, not 9: an old commit still waits for its deletion when the three early saves and the next checkpoint step are on the disk.

The test met that only by chance, since the scheduler usually spreads the lost stages. These runs forced them onto the workers that mirror the others:

| stages | placement | runs | peak | old estimate | new estimate |
| --- | --- | --- | --- | --- | --- |
| 4 | Free | 27 | 17 to 27 | 27 | 35 |
| 4 | Forced | 22 | 23 to 31, above 27 in 19 | 27 | 35 |
| 5 | Forced | 6 | 30 to 34 | 27 | 40 |

**Fix.** `DiskUsageModel` counts both.

| instead | why not |
| --- | --- |
| Delete the mirrors at a takeover | They are the copies in a second site, just after one site was lost |
| Count the mirrors against the stages that a worker may host | A full disk only delays a write, but this would prevent the takeover |
| Give a guest no old snapshots | Those of the lost site would stay on one disk, and its own snapshots accumulate anyway |

**Cost.** A first start needs more space, unless `runtime.rebalance_delay_ms` is 0. A worker that has the run only warns.

| configuration | before (GiB) | after (GiB) |
| --- | --- | --- |
| `fenmark` | 2.9 | 3.3 |
| `fenmark`, 100,000 steps | 6.7 | 9.2 |
| `fenmark-1300m` | 48.1 | 67.1 |
| `1300m`, 100,000 steps | 96.1 | 142.4 |

**Test.** `DiskUsageTest.TheEstimateCoversTheSimulatedPeakAndIsAtMost30PercentAbove` now has four runs with the forced placement.
