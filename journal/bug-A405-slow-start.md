# A405: 498 machines took a minute to their first commit

**Found by** an independent model's run of 074dfce0 on 498 one-core machines in three sites, with three `--join` addresses, a small model in 8 stages and 996 microbatches.
Both timeouts of 30 s ran out. The [first fixes](thousand-workers.md) left 34 s. The target is 15 s.

## Where the 34 s went

One run of de0b64d2 on Zen 4 machines.

| seconds | what happened | evidence |
| --- | --- | --- |
| 0 to 12.5 | The three `--join` workers asked each other | A dial between them took 4.6 to 9.3 s. The joiners logged 1,064 declined pairs, and repeated them |
| 12.5 to 22.1 | They admitted 495 joiners, 17 per second each | Each got a third of its core; the tunnel and the host took the rest |
| 22.1 to 28.7 | Timers | 3 s after the last replica's report, rounded up twice to the coordinator's interval of 1.05 s |
| 28.7 to 34 | Step 1 | Half of the microbatches were done after 1 s. Stage 0 then ran 2,054 forward tasks for 996 |

The first guess was the delay of first packets between machines. Hardly any TCP connection timed out, so the time was in the queues of TLS handshakes. The key exchange follows the host's OpenSSL configuration, so the only lever
is their number. Every joiner must learn of some other worker from a `--join` address, so the limit is one handshake per joiner: 166 per address, or 1.7 s at 10 ms each. It made two per dial, and about six dials.

## Admission

`SearchDelegation` replaces the delegation in `Admission`.

- An empty worker dials its second connection only once the hello has been accepted.
- A worker that 12 others have dialled names them in its hello. A further joiner picks one, and does not return. That one refers in turn, so the joiners form a tree of depth 2 or 3.
- A joiner then asks its delegate to answer only once it runs, for up to 3 s at a time. The start passes down the tree in a few round trips per level, without polling.
- While a first dial is in a live worker's queue, no second address is dialled, for up to 5 s. A worker that is a `--join` address dials all others at once.
- A referred node leaves its `--join` addresses alone for 4 s, because its first records may predate their sessions with each other.

`SlowHandshakeTest` gives the simulator of starts a queue of 10 ms per connection. Seconds until all 498 run, and connections at the busiest worker, for two seeds:

| | seconds | connections |
| --- | --- | --- |
| All parts | 2.8, 3.4 | 325, 313 |
| Both connections at once | 4.6, 4.9 | 518, 542 |
| No referrals | 5.4, 8.0 | 1,108, 1,201 |
| Polling every 1 to 3 s | 7.8, 8.2 | 394, 370 |
| A second address after 1 to 3 s | 2.9, 3.5 | 310, 324 |
| None of these four | 12.3, 15.1 | 1,870, 1,940 |

The fourth row shows no gain, because no queue here outlasts 2 s by much. On the machines, 192 joiners had no answer after 2.1 s, and would have dialled a second address.

A worker that has been answered by an uncrowded one may be in its list, and follows no referral, so the tree has no cycle. After two failed referrals a joiner waits at the `--join` address itself; if no joiner accepts
connections, the start takes 11 s. Each joiner also dials a `--join` address every 20 s, in case only it can reach the stored run.

Rejected: answers that any worker may pass on by address. They would end the search in one round, but an address such as `localhost:7400` names different workers on different machines.

## The wait before step 1

- `StartGate`: growth of under a sixteenth restarts no timer. With over 8 replicas in every stage, the delay counts from the last records instead of the last reports, and shrinks with the replicas, to no less than 1 s.
- Until its first shares, the coordinator runs every 300 ms. In the simulator none of its rounds took 15 ms with 498 workers.
- Before the first commit, a leader does not wait for the last sixteenth of its replicas' reports.

In `FirstStepTest`, with 96 workers, the first task begins after 1.8 s instead of 4.4. With five workers that start 2 s apart, it is 1.9 s instead of 13.6.

## Step 1

Without planned costs, a replica counted as overloaded at 1.4 times the least cost in its stage. A task took 0.4 ms in the median and 12 ms at the 99th percentile, because it shared the core with handshakes.
Nearly every replica lost microbatches, and each move opened sessions that slowed further tasks. In a large stage's first steps, an overload now needs 1.5 s of the step and an excess of 250 ms.
`FirstStepTest.SlowFirstTasksMoveNoMicrobatch` sends 1,633 messages, as without the noise, instead of 1,749. The price is that a really slow replica keeps its microbatches 1.5 s longer, once.

## On 486 machines

One run on Zen 5 machines, which are faster than those above, with all of these changes and a first version of [A406](bug-A406-more-sites-are-slower.md)'s.

| | 498 Zen 4, before | 486 Zen 5 |
| --- | --- | --- |
| First and last worker running, s | 12.5, 22.1 | 4.3, 6.4 |
| First task | 28.7 | 8.3 |
| Commits 1, 2 and 3 | 34, 37.9, 40.0 | 15.1, 18.0, 19.5 |

Its logs showed two further causes, whose fixes came after it:

- Two `--join` workers listened half a second late, so the third got nearly all joiners, and had answered 469 dials after 4 s. For its first second, an empty worker now retries the address that has refused it.
  The price is that second, for a joiner that draws a dead address first.
- 90% of step 1 was done at 9.4 s. At 9.6 s the coordinator took the roles of four leaders, whose handshakes had made their tasks look slow, and at 12.3 s those of three more. A406's floor for that verdict ends this.

With both, 498 Zen 3 machines committed after 17.1 s, against 42 s without any of these changes ([the runs](where-the-time-goes.md#498-machines)).

## Two tests that hold only by their seeds

The rules for the wait and for step 1 first applied to every run, which shifted the schedules of two tests with 64 short microbatches. The causes were [fixed later](bug-A541-limits-that-held-by-their-seeds.md). The rules now apply only to steps that are long enough for a
start delay (over 128 microbatches, or 2 TFLOP), which is where they were measured. Those tests therefore run as before, and a small model with few microbatches does not get these gains.

- **`FixedBatchTest.ALargerClusterIsNoSlowerIfLinksLimitTheStep`** bounds the gap after the loss of a site by three later steps. On three bases it failed with 9.8 s against 7.7, failed with 6.33 s against 6.29, and passed with
  11.5 s, because the later steps took 5.0 s. In the trace of 6.33 s, the loss came 1.0 s after a commit, the peer timeout took 1.6 s, repeating the step 1.1 s, and its total crossed a link in 2.4 s instead of 1.6,
  probably beside the next step's totals.
- **`SiteChoiceTest.ThreeSitesAreNoSlowerWithSlowLinks`** gave 1.23 against its limit of 1.2, and 1.15 without the rule for step 1. Four seeds showed no trend (0.48 to 0.56 s either way). The selector measures all sites for two steps,
  tries one site that is no faster, and returns, and each transition loses a step or two. Requiring any gain for that return gave 1.34, and requiring 8% gave 1.43, so both were dropped.

## What remains

- A restart of stored workers takes the old path through `JoinReferrals`, with two handshakes and a session per joiner at a `--join` address. That was 10 s of the run above.
- If `--join` spells an address differently from its `--advertise`, every node keeps dialling it.
- A312 has another cause. In the simulator, one of 200 workers that is suspended for 1.4 s of every 1.5 s lengthens step 1 from 8.8 to 15 s, without any effect on the admission. One whose sessions time out every 3 s costs 0.3 s.
