# S290: `plan` underestimated the 1.3B job's step

**Found by** a model's [measurement](where-the-time-goes.md) on 24 Zen 4 machines: 33 s predicted, and 52 s measured. **It is open.**

**Suspected cause.** The profile timed one-thread copies of a layer, of which too few fit into memory to load the cores. It has [since](command-times.md) used a worker's threads.

**Attempt.** To see whether the profile is still too optimistic, `plan --predict-only` and `launch` alternated on the same three cores of a shared machine. The job was one worker with 3 threads, one layer of the
1.3B model, and 8 microbatches of 2,048 tokens.

| load average | predicted step (s) | mean of 4 steps (s) |
| --- | --- | --- |
| 121 | 6.7 | 10.0 |
| 88 | 6.6 | 6.7 |
| 62 | 6.7 | 5.7 |

The error follows the other programs' load, which the profile's CPU times leave out, and has no constant part to correct. So nothing was changed. This says nothing of 8 threads, or of the
exchange of sums between machines. Closing the bug takes a prediction and a run on the same idle machines.

**Test.** None: it is a measured speed on a cluster, which tests do not measure.
