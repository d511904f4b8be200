# Sums and the event loop

## Problem

At 1.3B a replica sends and receives up to 0.7 GB of sums per step. One thread did all of that, at 1.9 ms per MB, so on machines with 32 or 64 cores
the exchange was over a quarter of the simulated step. A link of 10 Gbit/s needs 0.8 ms per MB and direction.

The first guess was that the loop encodes, adds or hashes sums. It does not: those were compute jobs already. A profile of the loop of two workers that
exchange the sums of one layer of width 2048:

| part | share of the loop |
| --- | --- |
| Page faults and `munmap` of the vector in which an object was assembled | 49% |
| TCP and wake-ups | About 25% |
| AES-GCM | 15% |
| Copies | 8% |
| The checksum of a received sum | 2% |

## Options

The figures are CPU time per MB sent or received, on loopback, with steps 4 to 13 of that run, on three cores of a saturated Zen 5 machine; two runs each.

| option, each with those above it | event loop, ms | network threads, ms | decision |
| --- | --- | --- | --- |
| Before | 1.80, 1.67 | | |
| Objects are assembled in cached blocks ([memory-budget.md](memory-budget.md)) | 1.32, 1.00 | | Kept, on every worker |
| Each bulk connection runs on a strand of a few network threads | 0.46, 0.48 | 0.99, 1.12 | Kept, from 8 threads on |
| Verifying a received sum's checksum in a job | At most 0.04 less | | Not built. A relay must not store a damaged sum, so it would need a further state |
| Reading and writing one connection on two threads | | A third of a connection's time could overlap | Not built. One OpenSSL object allows one thread, and it helps only stages of two replicas |
| Several bulk connections per peer | | | Not built. Chunks of one stream must stay in order |

The threads cost about 0.35 ms per MB more in all, mostly wake-ups; in this measurement 16 compute threads shared the three cores. A worker with fewer than
8 threads therefore has none, and runs the same `FrameChannel` on its event loop. Control connections always stay there, so a heartbeat still shows that the loop runs.

Appending a sum's provenance copied the sum on one thread, into fresh pages. It now copies on all threads, into a cached block. That gain was not timed by itself.

## In the simulator

A worker with network threads charges 0.2 of `--network-cpu-ms-per-megabyte` to its loop, and 0.45 to the connection. With the default of 2.5 those are the
measured 0.47 and 1.05 ms, times the 1.1 by which separate machines were slower than the first row. [divided-update.md](divided-update.md) has the simulated steps.
