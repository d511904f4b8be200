# Where the time goes at 074dfce0

Measured by an independent model on separate one-core machines with an MTU of 1,500. Their traffic passes through tunnels that use their cores, and their hosts are shared,
so speeds vary between runs. The tables come from each worker's trace. The main job ran at its full size of 24 machines. [The tables of the later speed work](where-the-time-goes.md) are from other machines.

## The main job

`configs/fenmark.toml` on 24 Zen 4 machines with int8 peaks of 330 to 451 GOP/s, with its links, 4 ms of jitter and 0.1% loss. The data was 26 MB of source code.

Three runs committed 18, 18 and 17 steps, all with the digests of `farpipe train`. From step 4 on, their mean steps were 8.58, 8.28 and 9.36 s (P341: about 8 s).
The first commit came after 17 to 19 s. The figures below pool those 44 steps. A step lasts from one first forward task of stage 0 to the next.

| | seconds | how it was counted |
| --- | --- | --- |
| Typical step | 8.56 | The median; the fastest took 7.88 |
| Slowest step | 10.67 | Step 8 of run 3 |
| **Limit of the hardware** | **2.54** | 21.0 trillion operations (the matrix products and causal attention of a forward pass, times 3), over the machines' measured int8 peaks times their speeds: 8.28 trillion per second |
| Limit with today's kernels | 5.3 to 5.5 | Each task and update once, at its median on full-speed machines (109 to 113 core-seconds), spread evenly over 20.5 cores |
| Limit of the links | 0.66 | 16.4 MB per direction at 200 Mbit/s |
| One microbatch through the pipeline | 1.4 | Its 16 tasks, without waits |

A machine has finished a phase when its last job of that phase and step has ended. Times are medians in seconds from the step's start; the phases overlap, and the
last ones overlap the next step. The shares cover all 24 machines from the step's start to the 90% mark. Computing hides the disk, and both hide sending.

| phase | 50% | 90% | last | long tail | slowest step: 50%, 90%, last | computing | sending | disk | waiting for activations, gradients, sums, codec |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Forward passes | 6.09 | 7.38 | 7.97 | 0.53 | 6.54, 8.77, 10.83 | 80.8% | 2.0% | 0.1% | 9.6, 5.6, 1.4, 0.5% |
| Backward passes | 7.23 | 7.84 | 8.21 | 0.39 | 7.25, 8.96, 10.92 | 78.5% | 2.2% | 0.2% | 10.0, 5.5, 2.4, 1.2% |
| Weight gradients | 7.38 | 7.99 | 8.33 | 0.32 | 7.64, 9.85, 10.95 | 77.6% | 2.2% | 0.2% | 10.5, 5.4, 2.6, 1.5% |
| Sums | 7.38 | 8.03 | 8.25 | 0.17 | 7.47, 9.78, 10.01 | 76.7% | 2.3% | 0.2% | 11.0, 5.3, 2.8, 1.6% |
| Update | 7.89 | 8.62 | 8.87 | 0.27 | 8.27, 10.70, 11.10 | 73.2% | 2.3% | 0.2% | 14.2, 5.0, 2.9, 2.2% |
| Save | 7.91 | 8.66 | 8.98 | 0.32 | 8.29, 10.74, 11.16 | 72.9% | 2.3% | 0.2% | 14.5, 5.0, 2.9, 2.2% |
| Commit | 8.74 | 8.76 | 8.76 | 0.01 | 11.01, 11.03, 11.11 | 72.6% | 2.3% | 0.2% | 14.9, 4.9, 2.8, 2.2% |

The long tail is the median of each step's tail. A wait is named after the machine's next job. A job's time includes the tunnel's share of the core, and a half-speed
worker's suspension. The disks were not capped, so a sync took under a millisecond.

The last machine counts as busy if it computed for 80% of the tail, or of its last 0.5 s. There was no fault.

| phase | more work (busy, full speed) | slower machine (busy, half speed) | waited for others | usually last |
| --- | --- | --- | --- | --- |
| Forward passes | 36 | 3 | 5 | s4a (21 steps), then s5a (7) |
| Backward passes | 28 | 3 | 13 | s4a (16), then s0a (10) |
| Weight gradients | 30 | 8 | 6 | s4a (13), s0a (12) |
| Sums | 5 | 0 | 39 | Stage 0 (35), which gets its gradients last |
| Update | 2 | 42 | 0 | s0c (26), s3c, s1c: 0.45 s instead of 0.22 |
| Save | | | | The same half-speed machines (38), right after their update |
| Commit | | | 44 | Whichever the flood reaches last, within 0.1 s |

s4a is the only full-speed replica of its stage. The step divides into 0.8 s of filling, 5.5 to 5.8 s in which the last stage is active,
1.6 to 2.1 s of draining, and 0.4 to 0.6 s for stage 0's sums and update. On the critical path, 6.4 to 7.0 s are tasks that queue ahead on the same machine, and 0.15 to 0.17 s are microbatch messages.
So the job is bound by computation: the kernels reach 47% of the peak, and the schedule 63% of what the kernels allow.

## Many machines

**The limit in machines was not reached, and more than 500 could not be tested.** 498 machines work. With two workers on each, 996 workers commit correctly, but slowly,
and their live fork did not return. The model has 1.6M parameters in 8 stages, and 996 microbatches of 32 tokens. Every stage is in every site, with `fenmark`'s links. Each column is one run.

| | 498 workers on 498 machines | 996 workers on the same machines |
| --- | --- | --- |
| First commit | Between 55 and 65 s | Between 75 and 85 s |
| Usual step, s | 2 to 5 | 8 to 20 |
| Digests | All 105, in three runs of the history, equal `farpipe train`'s | All 25 equal `farpipe train`'s |
| `status` | All 110 calls on live workers answered, within 2.4 s | All calls that were read answered, within 2.7 s |
| A tenth loses power, including two `--join` addresses: gap, s | 7.1 | 19.9 |
| A tenth joins with empty disks and new names: gap, s | 17.0 (5 steps) | 18.2 |
| A site cut off, for 40 and 35 s: gap, s | 6.7; both sides committed equal digests | 29.9 on the larger side |
| The heal: gap, s | 7.9 | 43.9 |
| Live fork | Twice, in 30 and 36 s; all 498 switched | **No result in 100 s, and no fork**; a later `--dry-run` returned within 30 s |
| End of the run | All 498 exited with 0 within 0.4 s; each site had every stage of the final step and both origins | Not reached |
| Largest worker | 125 MiB, 505 descriptors | 115 MiB, 581 descriptors |

With 996 workers, two share each core with the tunnel. They logged about 33,000 lost connections, against 7,700, so that column says more about overload than about 996 machines.
That run's client records were not kept, so its figures for `status` and `fork` come from the output that was read during the run.

- **`fork` can hang for 2 hours.** `WorkerClient::CheckFork` uses `kQueryHandlerTimeout`, and `QueryRelay` neither repeats nor fails a request that is lost with a session.
  Three workers on one machine reproduce both (A401). That this caused the failure with 996 workers is likely, but was not shown.
- **False `history_unmirrored`.** 61 of the 67 calls in which all 498 workers were reachable and training raised it, so the documented check for retiring a machine rarely passes.
  `StatusService::AreHoldersUncertain` takes every closed session for a possible exit, and a large cluster closes idle sessions all the time.
  40 workers on one machine reproduce it (S401).
- **One site alone was 5 times as fast as three.** While cut off, 166 workers took 0.7 to 0.9 s per step, and the other 332 took 4.3 s; all 498 took 4.5 s after the heal. Before the cut, the coordinator
  twice made two sites standbys, and went back each time. Guests grew from 0 to 213, and `straggler` alerts to 116, although no machine was slowed.
- **Both start-up timeouts of 30 s ran out** in both runs: no worker joined before 30 s although every `--join` address was up, and step 1 then waited about 30 s more. From the code: workers
  redial a declining address every 200 ms (`Admission`), which overloads the six seeds that must hear from each other.
- **A live fork drops reported commits without naming them.** The two forks abandoned 2 and 4 steps that committed while the command ran.
