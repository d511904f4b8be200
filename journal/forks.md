# Forks

Release 0.3.0 changed where a fork's files live, and its replay: see [line-of-forks.md](line-of-forks.md).

## Problem

A run of 0.1.0 could not be changed. After a divergence every restart failed at the same step, and the only way on was an
export, which drops the moments, the step and the data position.

## Where a fork lives

| option | why not |
| --- | --- |
| A message of the protocol, with `Node` switching definitions | Every cache, plan and receipt would need a run; the simulator's state space doubles |
| Rewrite the checkpoints under the fork's ID, and start a new log | The new digests are committed by nobody, every holder must convert gigabytes before it can serve them, and `commits.jsonl` loses its chain |
| **Above `Node`: the same chain, converted in memory** | Chosen |

To the protocol a fork is a restart on a store with commits 1 to n and the checkpoints of n. `DecodeState` reads the parent's
definition from the state, and converts it; the result keeps the parent's digest and bytes, so it can be served and copied as
committed. The protocol gained three lines: no load and no replay below the fork's step, and no substitute copy of that step.
The last came from a test: workers restart up to 0.3 s apart, and the first leader copied the state to another site meanwhile.

States and messages keep the original run's ID. Stamping the fork's would have meant re-sealing the codec versions and feedback
inside the state, and a second ID in the store. Forks still cannot mix: the handshake compares histories, a state's digest covers
its definition, and `DecodeState` refuses another fork's state.

A worker's threads may hang in a disk call, so it never destroys its `Node`. It records the fork and calls `exec`, which keeps the
process ID for `launch` and systemd. One failure: closing all descriptors but the report pipe also closed that of the emulated disk
delay, and the worker then read delays from whichever file took the number, a 10 s stall.

The newest commit is deleted two steps later, so `farpipe fork` first parks each worker's disk thread for 8 s, and lists the
checkpoints from inside that job. A slow disk is a fault that the protocol tolerates, so a client that dies costs only that time.
Forking at a future step needs no pause, but never happens in a run that is stalled or about to end.

With `configs/fenmark.toml` (24 workers, shortened to 6 microbatches of 512 tokens, on a loaded 32-core machine), `farpipe fork`
returned after 1.6 s. The commit gap was 9.8 s between steps of 4.5 s and 2.4 s, and no state moved until the final mirror.

## Changing the ratio

Hidden size 128, 4 stages, 8,192 tokens per step, 400 steps, forked at 200; one seed. Training loss against the parent's on the same
batch. The ranks of new runs are 48 at 8x, 32 at 16x and 16 at 32x.

| fork | rank | step 201 | 210 | 250 | 400 | final validation loss |
| --- | --- | --- | --- | --- | --- | --- |
| 8x, unbroken | 48 | | | | | 3.4225 |
| to 16x | 32 | +2.11% | +0.85% | +0.42% | +1.57% | 3.4519 |
| to 16x | **48** | +0.34% | +0.29% | +0.32% | +0.99% | 3.4436 |
| to 32x | 16 | +7.40% | +3.15% | +1.60% | +3.22% | 3.5113 |
| to 32x | 24 | +4.77% | +2.09% | +1.28% | +3.32% | 3.5066 |
| to 32x | **32** | +3.64% | +2.08% | +1.64% | +3.73% | 3.5235 |
| to 32x | 48 | +2.99% | +2.72% | +2.71% | +5.60% | 3.5739 |
| 32x from the start | 16 | | | | | 3.5192 |

With the code of 0.1.0 (no axis weights), 32x to 8x gave +4.54% at the first step with rank 48, and -0.15% with rank 16 kept; both
ended at 3.50. The guess that a wider subspace could only help was wrong: it passes components that the next stage has never seen.
8x to 32x gave +11.8% with rank 16.

So a fork keeps the rank down to 1.4 bits per value, which is meant to select the bold rows. A threshold relative to the recipe's bits
cut the rank at low ratios, where bits are plentiful, and cost 1.5% in the tests' small model. Quadrupling the ratio misses 1% under
every rank, because 32x itself costs 2.8% here; the fork ends within 0.2% of a run that had 32x from the start.

A standard model at this batch size is limited by its synchronization bytes: 16x from the start ends at 3.855 against 3.544 at 8x, and
a fork to 16x ended at 3.755. That fork lost its token means, whose count depends on the ratio; they are now carried over, and the
gain of that alone was not measured. An uncompressed parent has no statistics for the new codec, hence 2.8% for its first two steps.
