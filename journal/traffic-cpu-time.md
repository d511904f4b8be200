# The CPU time of traffic

## Problem

On 24 one-core Zen 5 machines with an MTU of 1,500, a step of `fenmark` took 5.2 s. Its jobs used 51 core-seconds, the event loops 7.6, and the kernels and the tunnels 21.
An idle machine's tunnel takes 2% of its core, so 19 of those 21 are caused by the run.

## The count

24 workers in network namespaces, joined by TUN devices without offloads, with `fenmark`'s links and 0.1% loss between the sites. Means of steps 4 to 7, which took 8.3 s on a loaded machine.
The coordinator had added about 6 guests. On the separate machines a step's payloads were about 520 MB.

| kind, per step | frames | MB | of those, between sites | least MB |
| --- | --- | --- | --- | --- |
| Activations and gradients | 1,764 | 223 | 65 | 223; a guest needs fewer than the 235 of all boundaries |
| Sums and totals | 1,812 | 227 | 6 | About 160 without guests: 2 (n - 1) sums for n replicas |
| Standbys' totals | 315 | 41 | 41 | 41 |
| Audits' and moved microbatches' copies, and copies of codecs and feedback | 233 | 24 | 1.4 | About 16 |
| Probes of the machines' networks | 176 | 21 | 0 | |
| States for new guests and mirrors | 74 | 10 | 10 | |
| Codecs and feedback | 28 | 2 | 0.5 | 2 |
| Progress | 1,850 | 0.15 | | |
| Subscriptions: a third are refreshes, and most others follow moves | 1,844 | 0.26 | | |
| Gossip | 1,504 | 0.07 | | |
| Acknowledgements of chunks | 891 | 0.03 | | |
| Assignments | 639 | 0.05 | | |
| Inventories, summaries, commits, floods and other reports | 1,170 | 0.14 | | |
| Heartbeats on 171 sessions, by subtraction | About 5,000 | 0.15 | | |

That made 381,000 full segments, 15,500 short ones and 127,000 pure ACKs, and 34,000 runs of the event loops, of which 8,700 follow a half-speed worker's pause. No chunk passed a gateway.

**A wrong guess was that many bytes travel twice.** They are within a quarter of their least, and most of the excess belongs to guests. Bytes are also the cheap part.
On Zen 3 machines, the CPU time outside the worker per half second was 22 ms with 250 segments, 44 with 600, 56 with 1,750, 120 with 10,000 and 183 with 19,000. So a segment costs 60 µs
when it comes alone, and 7 µs in a burst. The tunnels pay for each wake-up, and a link's pacing turns a message into many of those.

The event loop took 10 to 14% of a leader's core, and 4 to 7% of another's. Half of it is the protocol, a sixth reading, and a tenth writing. The jobs that encode and merge sums took 0.85 s per step on Zen 3, under 1% of all jobs.

## Options

The separate machines' figures are core-seconds per step of 20 of the 24, from one run of 5 or 6 steps each. Differences under about 4% are noise.

| option | result | decision |
| --- | --- | --- |
| Computing a stage's state size once. Each job had allocated and cleared the codec's matrices for it | 3.7% of the loop's samples | Kept |
| Acknowledging every 2 MiB instead of 512 KiB inside a site | 891 acknowledgements became 409 | Kept |
| The last two, and an exact `SO_RCVLOWAT` | Loop 5.84, outside 16.8, 956,000 segments including the tunnels' | Replaced |
| **No `SO_RCVLOWAT`** | Loop 5.63, outside 16.4, 887,000 segments. In namespaces, 127,000 pure ACKs became 78,000; the loops ran twice as often, in the same CPU time | Kept |
| That, and `SCHED_BATCH` for the event loop, so that it preempts nothing | Loop 5.74, outside 16.2, 862,000 segments | Dropped: no clear gain, and it delays every message on a loaded machine |
| Cubic and 1 MiB of unsent bytes inside a site, for longer bursts | Loop 5.86, outside 18.3 | Dropped |
| Closing idle sessions in a small cluster too. 40 of the 171 carry only floods | Loop 5.80, outside 17.1, in longer steps. A `--join` worker's ten further sessions cost it about 1% of its core | Dropped |
| mimalloc, or glibc without its fast bins | The loop's share was 3.8 to 4.1% with either, and 3.8 to 4.3% without, in three runs of six workers | Dropped |
| zstd for sums inside a site | Not built. It saves 9% of the cheapest bytes, for about as much CPU time ([gradient-sums.md](gradient-sums.md)) | |
| Smaller or rarer probes | Not built. Their bursts are about 0.2% of a core, and a slow machine would be found later | |
| Answering a heartbeat with one, which then carries the ACK | Not built. It saves one packet in four of an idle session, about 0.3% of a core | |
| Reporting progress at most every 100 ms while a worker is busy | Not built. About 1,000 fewer isolated packets and leaders' rounds, or 2% of the cores, but moves would rest on older reports ([event-loop.md](event-loop.md)) | |

`SO_RCVLOWAT` had been added to save wake-ups. But Linux acknowledges every second segment while the threshold is not met, and otherwise leaves the ACK to the next read if the window has not grown.
[The patch](patches/traffic-socket-options.patch) has the dropped socket options.

`farpipe throttle` stops a half-speed worker for 5 ms in every 10, so by arithmetic it delays a message by 1.25 ms on average. Each pause wakes all of the worker's threads, which costs it about 3% of its running time. Neither was changed.

## A message across the 90 ms link

The least is 56 ms: the delay of 45, and 10.5 for its bytes. One message in six loses a packet and takes a round trip more, so no policy on TCP brings the 90th percentile under 146 ms.
The median was higher than 56 because BBR never measures more than one message per round trip, 23 Mbit/s. In its startup phase it paces at 2.9 times that, and afterwards it spreads a message over a whole round trip.
Selecting BBR again sets the rate from the window instead.

Plain sockets with each policy, messages of 253 kB with exponential gaps, 0.1% loss, 45 s. Milliseconds:

| restart | gaps of 150 ms: mean, median, 90% | 300 ms | 1.2 s | 12.5 Mbit/s, gaps of 250 ms: mean; segments repeated |
| --- | --- | --- | --- | --- |
| When the socket blocks after a pause of 8 round trips, as before; two runs | 119, 98, 189; 120, 100, 181 | 94, 75, 157; 106, 76, 165 | 81, 68, 138; 85, 68, 146 | 382; 4.7% |
| Also before a message if nothing is unsent, unless in the startup phase | 93, 63, 150 | 83, 64, 148 | 79, 66, 140 | |
| The same in every phase | 91, 61, 175 | 81, 60, 146 | 74, 60, 140 | 498; 11.4% |
| **If nothing is unacknowledged, and not for a minute after a burst has lost over 1% and 3 segments** | 89, 63, 149 | 82, 65, 148 | 76, 64, 141 | 398; 6.0% |

The last column is why the last rule is kept: on a slow link the higher rate overflows the queue.

The separate machines showed a worse case. `ss` sampled three workers' busy connections across the 90 ms link four times a second, in one run each:

| | without the rule | with it |
| --- | --- | --- |
| Pacing rate at the 3rd, 10th and 50th percentile, Mbit/s | 10, 31, 135 | 133, 166, 317 |
| Samples under 15 Mbit/s | 15 of 267 | 0 of 348 |
| From a task's end to its idle consumer's start: median, 90% and longest, ms; about 50 messages | 174, 2,164, 2,476 | 159, 497, 710 |
| The same across 40 ms | 52, 144, 703 | 50, 98, 264 |

Without the rule, one connection had left the startup phase at 4 Mbit/s, and reached only 10 in the next 3 s, while ten gradients queued. The old rules missed it: it neither paused nor had a recorded peak.
An earlier run had a stall of 3.0 s on that link, which was first taken for a lost last packet. The steps took 5.34 and 4.78 s, but the second run also had fewer guests.

Also restarting a backlogged connection whose estimate is under 20 Mbit/s gained nothing more. With new connections and 0.3% loss, the means of four runs were 164 to 197 ms before, 121 to 150 with the rule, and 122 to 158 with both.

`benchmarks/link_throughput.py --seconds 6 --repeats 3` on the same emulator, alternating, payload Mbit/s of steps 2 and 3:

| link | with all changes | before |
| --- | --- | --- |
| 200 Mbit/s, 90 ms | 134, 127; 127, 148; 130, 136 | 135, 125; 128, 129; 131, 135 |
| 12.5 Mbit/s, 90 ms | 9.1, 9.7; 10.1, 10.3; 10.1, 10.4 | 8.5, 9.2; 10.2, 10.2; 10.3, 10.1 |

## What stands in the way

The cost follows the number of isolated packets, and nearly all of those report a task, follow a move or detect a failure. Fewer guests remove the most: without any, 20 machines spent 4.3 s per step
in their loops and 13.1 outside the workers, against 5.5 and 16.7.

A microbatch that moves inside a site already gets its messages from the replica that has reported them (`FindLocalCopies`), and an audit gets them from the audited replica. From the code, L401's duplicates are the messages
that are in flight or not yet reported at the move. To avoid them, the sender would have to refer the new owner to the old one, which would have to keep a message that it has cancelled. That was not built.
