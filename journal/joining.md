# A thousand workers join at once

## The problem

In the run on 1,000 machines, all workers named the same eight addresses and started within about 11 s. After 195 s, 184 of the 250 whose logs were collected
had never had a session. Their logs held little but "no answer" from those eight. The workers that had joined computed the whole step, in 181 s.

There were warnings, and they were misread. The runs on 400 machines logged thousands of such lines, but everyone joined. 400 processes on one loaded machine
took 30 to 66 s to their first commit, with the old protocol too, and that was put down to the load. The simulator has neither handshakes nor a listen queue, and `launch`
was not tried at that size. The second run on 400 machines was also slower than the first, so the smaller runs were correct but not clean.

## The cause

A first guess was the machines' tunnels: a named worker's core was never idle, although its event loop took only 7% of it, and 38% was stolen by the host. They
made it worse, but the failure reproduces on one machine, with the eight named workers under `farpipe throttle`. Two things sustain it:

1. Every waiting worker kept an attempt, of two connections, open to every address, and repeated it 200 ms after its timeout.
2. A worker accepted one connection per iteration of its event loop. `ss` showed 423 to 533 connections in each listen queue, even after the first was fixed. Each
   client had timed out before its turn, and still cost a part of a TLS handshake.

## Options

Workers that had a session, the eight included, with a tiny model on 32 cores. One run each; every count below the total had stopped rising, or nearly.

| workers | speed of the eight | before | backoff | backoff and batches |
| --- | --- | --- | --- | --- |
| 400 | 0.03 | 8 | 47 | |
| 400 | 0.1 | 39 | 134, 147 | 277 after 26 s |
| 1,000 | 0.15 | 49 | 220 | |
| 400 | 0.2 | 78 | | 400 within 6 s |
| 1,000 | 0.5 | 246 | | 1,000 within 26 s |

- **Backoff.** A worker takes the addresses in its own random order. The next attempt follows a quick failure at once, and an unanswered one after 0.5 s, doubling to 8 s.
  The price: a worker that has never had a session notices a healed network up to 12 s late, and silent addresses delay its start: by arithmetic, about 17 s for six.
- **Batches.** A worker accepts up to 32 queued connections per iteration, and drops those that their clients have closed. Batches alone were not measured.

## What remains

- The table measures admission only, with the eight on cores of their own and started 3 s earlier. With all 1,000 started together on the same 32 cores and no throttle,
  827 were admitted after 32 s and the last after 107 s. By 112 s all had steps 1 and 2, with the digests of `farpipe train`.
- Workers that have a session dial through `Dialer`, whose backoff ends at 2 s so that partitions heal quickly. At speed 0.1 they made 40% of the unanswered attempts.
- The changes have not run on 1,000 machines.
