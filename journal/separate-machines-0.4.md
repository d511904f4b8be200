# The main job and the 1.3B job on separate machines

## The questions

One machine cannot hold the 1.3B job's 24 workers, and `launch` has shown gains that separate machines did not. So:

1. With sampling, folding and the memory budget, what is on the critical path of `fenmark` on 24 one-core machines, and of
   `fenmark-1300m` on 24 machines? Do the workers with 4 cores run in 16 GiB?
2. How do the finished changes compare with release 0.3.1 on the same machines?
3. At 1.3B, what does a dead replica cost, and how long does the loss of a site stop the commits?

## Method

Two clusters of virtual Zen 4 machines, with an MTU of 1,500, 4 ms of jitter and 0.1% loss. Their traffic goes through tunnels that use the machines' own cores:
3 of `fenmark`'s 24, and 9 of the 1.3B job's. The cores' int8 peak was 353 GOP/s on average, and ranged from about 200 to 460. Steps are timed from one first
forward task to the next. The first cluster ran c5d83754, and had 16 GiB on the machines with 4 threads. The second ran f001d33f (the first three pairs) and 5b42460a.

## `fenmark`: 1.3 to 1.4x, against a target of 1.5x

| cluster | new, s per step | 0.3.1 | CPU s per step, new and old |
| --- | --- | --- | --- |
| First | 7.30, 7.03 | 10.40, 9.49 | 87, 88; 127, 124 |
| Second | 7.24, 8.58, 7.45 | 9.28, 10.24, 11.12 | 85, 93, 86; 119, 121, 131 |
| Second, later | 8.19, 8.50 | 10.65 | |

The CPU time fell by 1.4x, and the step followed it. Under `launch` on an AVX2 machine the gain was 1.62x (medians of three), probably because the int8 products gained more there.
The later runs were slower with both releases. Whether 5b42460a also lost something against f001d33f is unknown, because they did not alternate.

The roofline: 86 CPU s on 20.5 nominal cores are 4.2 s, but east and central each have three stages on 7 cores, so their limit is about 4.7 s. West has two stages on 6.5.
The rest is the fill (0.9 s), the drain (1.4 s, partly busy), the sums (0.2 s) and the update (0.25 s). In a microbatch, the int8 products are at their peak and take 44%
([folded bases](folded-bases.md)). So what is left is west's idle third, and the fill and drain. Neither was attempted.

A dead replica of stage 5 gave 8.55 s, one at 30% speed 8.70 s, and `rebalance_delay_ms = 0` 8.34 s. Killing every worker of central, east or west left a commit gap of
21.3, 18.3 and 25.8 s, and later steps took 11.9, 12.2 and 12.2 s. Killed workers close their connections, so a silent outage adds the peer timeout of 1.5 s.

## 1.3B: 1.8x and 37% of the peak, against 2.5x or 48%

| | 0.3.1 | first cluster | second cluster |
| --- | --- | --- | --- |
| Steps, s | 88, 90, 100 | 61, 45, 59, 52 | 47, 62, 46, 50 |
| CPU s per step; busy share of 164 threads | 7,357; 48% | 5,012; 56% | 4,954; 59% |
| Fill; last stage active; drain, s | 5.5; 69.7; 7.6 | 10.1; 24.5; 9.9 | 11.5; 22.5; 8.4 |
| Stage 0's sums; its update, s | 3.7; 6.1 | 5.5; 4.1 | 4.6; 4.2 |
| Median update on 8 and 4 threads, s | 6.4, 11.4 | 3.6, 5.8 | 3.5, 5.9 |

**A wrong expectation:** 0.3.1 had taken 187 s on Zen 3, but takes 93 s on these machines. The new code was not run on Zen 3.

The peak allows 19 s, and the measured CPU time 30 s. Workers have no job for a third of the time:

- The sums take 5 to 9 s from a stage's last weight gradient to its update, because a machine sends only 50 to 100 MB/s inside its site. For that reason no update was divided.
- The stages behind stage 0 end their updates later than it does, and a guest's second update follows its first. The next step's fill waits for both, and for the codec (3 s).
- West has two stages for 52 threads, and is idle for about 35 to 45% of the step.

With one of stage 5's two replicas killed after step 5, steps 7 to 9 took 59, 53 and 46 s. `plan`'s prediction was not checked on these machines.
The three runs printed the same losses for their common steps. `farpipe train` at these shapes did not finish a step on the busy development machine, so no digest was compared with it.

## 1.3B without a site

Central was cut off 9 s after step 4, so nothing had been committed or mirrored. The standbys of stages 3 and 4 applied their totals of steps 1 and 2 within 45 s. No standby of stage 5 did,
probably because three stages' totals (0.9 GB per step) fill most of a 200 Mbit/s link in 51 s. So all stages replayed from step 1, at 95 to 130 s per step, and were in step 4 after 447 s.
The simulator had predicted 2.6 to 5.1 steps' time. A loss late in a commit interval would replay up to 10 steps, or more if the mirror lags, and miss the target of 10 steps' time.

## Figures of earlier releases

These were in the manual.

| layout, release 0.3.0 | seconds per step, one figure per run | release 0.2.0 | speed-up |
| --- | --- | --- | --- |
| `fenmark`, 24 machines | 8.0, 7.5, 8.1 | 13.9, 12.2, 14.7 | 1.7x |
| Every stage in every site, 24 machines (`--spread 24`) | 8.3, 8.2 | 16.6, 15.2 | 1.9x |
| The same on 96 machines | 9.2, 9.4, 9.4 | 15.1, 18.4, 17.8 | 1.9x |
| The same on 400 machines | 9.7, 10.8, 10.3 | | |

`--spread` uses two microbatches per machine, so 400 machines have 77 to 85% of the goodput per machine of 24. Their first
commit takes up to 58 s, and the second run had `runtime.rebalance_delay_ms = 0`.
Killing a tenth of them, adding a tenth and cutting off a site each left a gap of under 3 steps.

With `--fault`, `fenmark` keeps over 90% of its goodput with a dead worker, a leader at 30% speed, or a straggler that moves
every 10 s. The five uneven clusters of `--layout` are 1.2 to 1.6 times as fast as with the faster earlier release. Each of
these is one run.

On one 32-core Zen 3 machine, `farpipe launch configs/fenmark.toml --output DIR --set training.steps=6` was 1.5, 1.7 and 1.2
times as fast as release 0.2.0 over steps 3 to 6. The host was contended in the third run.

### 1.3B shapes with release 0.3.0

Four machines in one site, each with 8 AMD Zen 5 cores and 32 GiB, host two stages each and train in int8. The figures are
from steps 2 to 9 of one run.

```sh
farpipe worker configs/1300m.toml --memory-mib 86016 --set runtime.activation_memory_mib=8192 \
  --set training.steps=99 --set training.microbatches=32 --set checkpoint.commit_every=3 ...   # on every host
```

| | measured | for comparison |
| --- | --- | --- |
| Tokens/s | 1,050 (56 to 73 s per step) | `plan` predicts 1,110 |
| Peak memory per worker, GiB | 23 to 26 | [Sizing](../docs/sizing.md#memory) asks for about 78, the worst case of two stages |
| Disk writes per worker and commit, GB | 5.9 to 7.2 | |
| Disk writes of all workers, GB per step | 8.8 | 1.05 at the default interval of 25 steps, by arithmetic |

`--memory-mib` overstates the memory, because a worker with 32 GiB would otherwise host only one stage. The run then forks
and ends at step 12. A second run on five machines, with two power losses, full disks and the same fork, commits the same 12
digests. The [journal](large-model.md#two-stages-per-worker) describes both.
