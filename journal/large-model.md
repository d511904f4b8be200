# The 1.3B shapes

## Problem

Everything was tuned on states of 30 to 50 MB. At the 1.3B shapes they have 1.7 to 2.4 GB, so any pass over a state takes about as long as
a timeout. [docs/benchmarks.md](../docs/benchmarks.md#13b-shapes) has the setup and the figures; this entry has what failed. No fault changed
a digest.

The reference is an unbroken run on other machines. `farpipe train` asks for disk space for four copies of 14.4 GB of state, and the machines
had 24 GB.

## Fixed: a state over 2 GiB never arrived

The first two runs committed nothing in over 3 minutes. Stage 7's state has 2.25 GiB, and needs a second copy. The receiver reserved at most
2 GiB for an object, so near the end its vector doubled. Copying 2 GiB into fresh pages blocked the protocol thread for 6.5 s, both neighbours
closed their sessions ("no input for 1502 ms"), and the transfer started again from zero. The receiver took in 4,117 MiB without completing
a state of 2,303 MiB.

The receiver now reserves 64 MiB, and the announced size once that much has arrived. A false size still reserves little, and the one copy is
small. No session timed out in the two later runs. No automated test covers this: it needs an object over 2 GiB and slow page faults.

A wrong guess on the way: stages 6 and 7 exchanged states at only 25 MB/s, the only pair that sent in both directions, so acknowledgements
queued behind data were suspected. Plain TCP between the same two machines gave 24 MB/s. It was the network.

## Open: a restart looks like a disk failure, which is never forgotten

`Store::Open` reads and hashes every checkpoint in one disk operation. With empty page caches, the longest operation took 11 to 25 s on 7 of 8
workers, over the 10 s of `runtime.disk_timeout_ms`. `CopyPlanner` ranks a copy's targets by the time of their last disk error before their
distance, and keeps that time for as long as the worker is reachable. So all stages chose the same target:

| target | effect |
| --- | --- |
| `s0a`, the one worker without a timeout | Copies of all 7 other stages: 18.7 GiB of memory and 18.8 GiB of disk |
| The joiner, as soon as it appeared | 7 states at once over 200 Mbit/s. No commit and no complete state in 310 s, when the run was killed; by arithmetic it needed over 500 s |

With `runtime.disk_timeout_ms = 120000`, copies went to neighbouring stages again, and the joiner received only its own stage's state.
`configs/1300m.toml` sets that value. The fix is to report progress after each checkpoint or each block that is read, to let error times
expire, and to limit the copies per target.

## Open: smaller costs

- **A joiner starts again when a total is missing.** After a restart the donor had states 3 to 5 from its disk, but not the totals between them.
  At commits 4 and 5 the joiner therefore dropped its transfer, with more than three quarters received, and began the newer state: 121 s lost.
  The transfer of state 5 was kept, since total 6 existed.
- **A commit waits for a joiner.** A stage with one replica prefers its joiner as the second disk. Commit 6 came 92 s after commit 5, where
  those before and after it mostly took 50 to 63 s, although a neighbouring stage could have stored the copy in 11 s. The later rule that copies elsewhere when a save
  is overdue was not in this build, and has not been run at this size.
- **Copies set the step time of a stage with one replica.** On 8 cores a step computed in 40 s, but commits came every 50 to 77 s, the time for
  stage 7's state over its 30 to 48 MB/s path. A second replica needs only the gradient sum, 223 MB on a middle stage. Stages of this size should have two.
- **A restart reads a checkpoint up to three times:** when the store opens, and again whenever an order names it after it was dropped from
  memory. Each read took about 8 s.
- **States are not streamed to disk.** A received copy stays in memory until it is complete, and a partial copy is dropped when its order
  lapses. Memory is 6 to 7 times the state: three states, the 64-bit sums, the rounded gradient and the packed weights.
- **The check of free space ignores copies.** It asks for 6.2 GiB on a middle stage. A worker with both neighbours' copies used 15.0 GiB.
- **The default activation memory holds one microbatch.** That costs 7 more forward passes for 8 microbatches, and limits how many are in flight.

The update, with the projector's retraction and both hashes, took about 5 s on 8 cores and ran beside the protocol without any timeout. Hashing
a received state does run on the protocol thread. It stayed under the timeout at 2.4 GB, but grows with the state.

## Not measured

Power loss at this size (the crashes were `SIGKILL`, then a dropped page cache), a joiner that takes a share of the microbatches (it only
audited one), `update_delay = 1`, vector quantization, and snapshots mirrored to another site.
