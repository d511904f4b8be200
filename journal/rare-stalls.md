# Stalls and lost copies that one seed in 10,000 finds

About one seed in 10,000 failed, and 100,000 are to pass. One of these failures committed a wrong step, on a faulty worker's own disk.

## Finding them

A seed fails only if a stall lasts 300 s while progress is required, and most stalls end earlier, by a timeout or by the next fault.
So the search used an uncommitted variant of the campaign:

- It reported every wait with 25 s without a new result, or 45 s without a new job. Four of the causes below came from seeds that passed.
- It drew 4 to 12 rounds of faults instead of 0 to 8, required progress after 85% of them instead of 50%, and had forks in two seeds of three
  and unassigned workers in every second. Wide runs, which cost the most, fell from 8% to 1%.

A dump of every changed message during 2.2 s, one refresh interval, showed each cause at once. The event trace had shown none of them.

## Cycles

Three stalls were feedback loops: a decision changed the measurement that it came from. Each loop could have been broken at its own cause,
but the next change of the solver would make another. The rule is instead that **a reversible decision is not reversed twice without an agreed step**.

| seed | loop | fix |
| --- | --- | --- |
| 320008410, 212170665 | `ChooseHosting` was no fixed point: {0,1,2,3}, {1,2,3}, {0,1,3}, every 200 ms. The commit waited for the audit of guests that never loaded their state | `HostingCycleGuard`. With it alone, 320008410 has the same history up to the stall, and commits 15 s after its last fault |
| 615760104 (variant) | An unassigned worker changed its stage every 60 ms. That changed the order of the workers, which the first guard took for other workers | The guard identifies workers by their incarnation |
| 513970149 (variant) | A worker was declared slow, so its stage's leader changed. The other leader's older reports moved the median, so it was declared fast. The two leaders gave one microbatch to different replicas, every 100 ms | A worker regains its roles only after an agreed step. The worker applies the rule, so it also holds across coordinators |
| 410000926 (variant), 30 s | Two workers each served a codec version to the other. A refusal made the server discard its own cached copy, which is a refusal too: 3,000 transfers a second | A version that the producer has served discards nothing |

Rejected: a surplus replica leaves only after an agreed step. That misses workers whose memory is full, which exchange stages at once.

## Commits in one site

| seed | cause | fix |
| --- | --- | --- |
| 4215 | A clock jump expired the leader's reports, and a replica without a report counted as lagging. The seed had shifted; `ALeaderWhoseClockJumps…` shows the same violation without the fix | Only a report shows that a site lags |
| 8811865 | A remote replica dropped its state in a replay, and had it again 100 ms before the commit. The checker had been changed to excuse that | A replica reports the highest step that it has held. The checker is that of 0.2.0 again |
| 212153708, 400007810 | The sites had not lost their sessions, as was first thought: they had never met. Every worker named all others, was full within its site, and referred each worker of the other site once | The first commit waits up to 5 s for the addresses in `--join` |
| 616270122 (variant) | A fork restarts all workers at once. One site committed four steps in 0.4 s, while the other computed them with a faulty worker | A fork's first commit waits too |
| 450001594 (variant, with a faulty worker) | **A wrong commit.** An excluded worker restarted. It lingered for neighbours that referred it, and meanwhile committed a one-stage model alone | An excluded worker starts no commit, and any worker that has met nobody waits too |

Seconds until two sites have met, with 90 ms, a jitter of 2 and 20% retransmissions; median and maximum of 200 seeds:

| referrals per worker | 6 workers, full at 2 | 10, full at 2 | 16, full at 5 | sessions at a start of 240 (limit 90) |
| --- | --- | --- | --- | --- |
| Any number (kept) | 1.8, 3.0 | 1.9, 2.9 | 2.0, 3.0 | Passes |
| 3 | 1.8, 3.0 | 1.4, 2.4 | 1.2, 1.7 | Passes |
| 1 | 1.4, 2.4 | 0.9, 1.3 | 0.8, 1.1 | 175 |
| 3 while alone, then 1 | | | | 110 |

No limit makes the meeting certain, so the commit has to wait for it, and then needs no limit. A limit of 3 also changed the start of
`ScaleTest`'s clusters, whose heap growth then was 100 kB against the allowed 97. That figure is noisy: 64, 69 and 124 kB for three seeds without the limit,
and 100, 32 and 84 with it.

## Faulty machines

In seed 615660162 (variant), a machine that rounds wrongly got a non-finite update twice, and stopped the run although two healthy replicas had computed it.
The replica now reports the failure. Its leader excludes it once the state has two authors, and fails the run if a second replica fails or the stage has under three, once the workers have met (460002381).
Rejected: a grace period, which would help only if steps are short. A non-finite task still stops the run, because only one replica computes it.

In seed 45 with a faulty worker, the only host of stage 0 stayed a suspect after its opponent's exclusion. A healthy worker of a settled dispute in
another stage counted as an opponent too. After a passed audit, one excluded opponent now clears it.

In seed 450001749 (variant), `verify` named a healthy worker for a wrong state of which it only stored a copy. It now names the workers that computed the state.

## Slow recoveries

These passed, but a few in a row would exceed 300 s. Their gains were not measured by themselves, beyond their tests.

| seed (variant) | wait | cause | fix |
| --- | --- | --- | --- |
| 410000553 | 128 s | One disk served 14 states in turns, so the two that the replicas needed ended last | Copies wait while their source sends a replica's own state |
| 410003862 | 50 s per fork | Five replicas each read one state from the same disk | One replica per site reads it; the others get it from memory |
| 513660331 | 80 s | A short replay made a replica drop its sum after its peer had received it. The tree was awaited until its deadline | The tree ends when an owner has stopped without its sum |

Catch-up now orders slow replicas last, so they are the leaves of a site's relay tree. Skipping them, as first proposed in
[scheduling-by-outcome.md](scheduling-by-outcome.md), would send a total across the link once for each replica of a site in which all are slow.

## The 300 s

0.1.0 allowed 300 s per commit. That is impossible in some scenarios: in seed 400005123 the only worker, at a tenth of its speed, loses its
disk, and must compute 10 steps of 34 s. Two of 11,700 seeds failed in that way.

| replacement | result |
| --- | --- |
| 300 s per replayed step (0.2.0; later only with forks, unassigned workers or a busy worker) | Accepts 14 waits of 299 s each, and counts a livelock as busy |
| Beyond 300 s only while all but 60 s were new jobs | Also wrong: a small activation budget repeats forward passes, in proportion to the replay. Seed 513870511 (variant) had 57 s besides 314 s |
| Beyond 300 s only while new jobs fill 80% of the wait, and all but 300 s; a forward pass counts twice (chosen) | Every stall and livelock still fails |
| Shorter tasks in wide runs | Changes the workload |

The fix for 202110225, which forgets a previous coordinator's orders, still has no test of its own. The rule for slow workers ends that loop too.

## The search

| build | seeds | failures |
| --- | --- | --- |
| Before these fixes, with 300 s for every commit | 11,700 from 400000000 | 3: two of the 300 s, and one commit in one site |
| With the first fixes; most in the variant | 42,000 | 2: the slow worker's cycle, and a flaky disk that lost its files after one read error each |
| With those; most in the variant | 48,000 | 3: the order of the workers, and two with a faulty worker and a fork |
| With those; the variant, each with a faulty worker | 10,700 | 6: the wrong commit, `verify`'s names twice, the non-finite update, and twice a mistake of the campaign |

The campaign had required a worker to remember an exclusion although it was killed 0 to 9 ms after learning of it.

## The 100,000 seeds

Of 100,000 from 900000000, two failed. Three more failures came from other ranges meanwhile.

| seed | cause | fix |
| --- | --- | --- |
| 900086395 | With `update_delay`, a correct worker computed a task from a state that a faulty worker's sum had spoiled. It was outvoted on equal inputs, and excluded | The digest of the weights' state is among a task's inputs. The seed has the same history up to that audit, and then repeats the work. There is no directed test |
| 900020550 | The campaign required a stall while an audit in another stage was about to clear the suspect | The campaign checks again after the commit |
| 770011050 | A worker that led again used its 2.7 s old reports, and committed in one site | A report from before the last two commits counts as missing |
| 470004055 (variant) | A dispute waited for a standby's update, which was deferred behind tasks that refusals repeated without end | The deferral ends after 30 s. There is no directed test |
| 470010718 (variant) | **Open, a wrong commit.** The healthy replicas left for a fork one by one. The faulty one had not disagreed yet, became its stage's only replica, and its step was committed in the parent run, after the fork's origin | None. A stage's only replica is not audited, as the manual says. The seed has shifted |

A failed attempt: the digest of the task's `state` itself. With `update_delay`, a task may run on either of two states, and 4 of 1,000 faulty seeds then stopped the run.

After these fixes, all 100,000 seeds from 910000000 pass: 1.9 million simulated seconds and 999,000 commits, in about 8 minutes on 200 cores.
Their 7,693 seeds with a faulty worker were run again after the last change to that campaign, and pass too.
