# Slow links: one arbiter, one rate and one connection per link

## Problem

On 24 real machines `fenmark-linkbound` took 19.5 s per step against 10.8 s of link time, and live sessions timed out.

Most trials below use a *light* model: `fenmark-linkbound`'s workers and 256 KiB messages with almost no computation (hidden size 128, 8
sequences of 128 tokens, uncompressed). They ran on virtual machines, or in three network namespaces joined by a tail-drop packet emulator with
a 115 ms queue, on a loaded host. Each figure is one run of one to three steps, so differences under 5% mean nothing.

## Cause

The light model reproduced it on six machines: 16.9 and 19.8 s, and 24 sessions closed in 70 s. `ss -ti` showed bulk connections that had
retransmitted 33 to 40% of their bytes, and idle control connections at `cwnd:1 backoff:2`. A UDP burst measured the link's queue at 115 ms.
Each BBR flow keeps two of its own bandwidth-delay products in flight, and at least four packets; half a dozen flows overflow the queue all
the time. A heartbeat that is lost three times is a timeout. The median chunk took 5.3 s from its sender to its receiver, in no useful order,
so microbatches were moved while in flight, and the first link carried 21.9 MB instead of 16.9.

Packets of 60,000 bytes make it worse but are not the cause: at an MTU of 1,500 the step was 16.4 s, with 139 retransmission timeouts in 48 s.

## Roofline

A synchronous step cannot be shorter than the busiest link's time plus the trip of the last microbatch:

| part, at ratio 8 | s |
| --- | --- |
| 64 messages and the codec on one link, the step limit | 10.7 |
| Headers, acknowledgements and control traffic: 3% at an MTU of 60,000, 8% at 1,500 | 0.3 to 0.9 |
| Three more links to cross, store and forward, and four latencies | 0.6 |
| Forward and backward through 8 stages, on full-speed replicas | 0.9 |
| Stage 0's weight gradient, sum and update | 0.3 |

That is 12.8 s at best, or 84% of the limit: 85% is out of reach for the real model without the update delay. It also needs strict order.
With k flows sharing a link, each crossing takes k message times.

## What was tried, in order

| design | light model, step | what it showed |
| --- | --- | --- |
| None | 16.4 to 19.8 s | |
| An arbiter per link grants a window by deadline; the window follows the least delay of each round trip | 16.6, 16.9 s | No message crosses twice. The minimum ignores bursts, so the window grew to 500 to 800 KB, and the queue still overflowed |
| A second window per sender (removed) | 15.8 to 17.6 s | Few timeouts, but idle links. A BBR flow that takes turns with others keeps a stale estimate; one paced at 0.7 Mbit/s for seconds after a loss |
| All chunks pass two gateways, so that the link carries one connection | 13.7 to 15.0 s | That connection's estimate is the link's rate |
| The median delay instead of the minimum | 13.5 to 14.1 s | Drops fell from thousands to under ten. With a target of 70 ms or more they came back |
| The arbiter paces at a rate, and the window is only a bound (kept) | 12.0 to 12.6 s; 13.2 s at MTU 1,500 | A window idles the link whenever a busy worker returns credit late |

With the real model, the window without pacing gave 15.4 and 16.6 s on three machines. Pacing gave 14.4 to 14.7 s on 24, with no session
closed: 73% of the limit, from 60%. At ratio 16 it gave 8.9 to 10.2 s, from 11.0; there the cores are the limit. At ratio 8, the first gradient
leaves the last site after 1.5 s, the link then idles about 1 s in gaps, and the drain takes 1.2 s. Fill and drain exceed the roofline's because those
cores were slower and half-speed replicas were on the path.

The delay is one-way, against the least seen to the same worker. With round trips, the two directions of a link would control the sum of their
queues, and either could starve the other.

The machines' emulator gives each sending machine its own queue and adapts their shares slowly: two that alternated got half of the rate each.
Strict order among machines would lose there, which the gateways also avoid. They cost two more hops and the gateways' CPU time, and limit a link to
one machine's rate, so only links with a window under 1 MiB use them. A silent gateway cost 1.6 s in the simulator.

## The controller's failures

- **Starting at 10 Mbit/s** overloaded 3 Mbit/s links for two minutes, with 175 sessions closed. It starts at 2.6 Mbit/s now. The price is paid on
  fast links: a first step that fills 200 Mbit/s takes 20 to 25 s instead of 15.
- **Bursts wound the rate up** to 3,800 Mbit/s on a 200 Mbit/s link of `fenmark-spread`, because they end before a queue shows. Everything was
  granted at once, and the order was lost. The rate now stays within 1.25 times the delivered peak, or twice while it searches. Two or three sums
  still interleave there: stage 0's takes 0.3 s, where 0.2 s is possible and fair sharing took 0.6 s.
- **Halving on overload** formed a cycle with the search at a 200 ms round trip, which left 30% unused. Only the model link of the unit test found
  it. An overload now cuts the rate to what was delivered.
- **Jitter pinned the rate** at its least for minutes, in one of 20,000 simulator seeds: 45 to 135 ms of latency looked like a queue. Resetting
  the base delay at the least window only made it hover there. Subtracting the delay seen at the least window freed it, but when the foreign delay
  ended, the site's own queue replaced it (up to 217 ms). So the foreign delay is measured in a probe at half of the rate, repeated while it is
  above zero. The model link then carries over 80% with up to 200 ms of jitter. Jitter whose median is close to the target still stops the search.

No run on real machines had the last two of these changes. Those at 3 Mbit/s had only the first, and those of `fenmark-linkbound` none.

## 3 Mbit/s

`fenmark-spread`, full size, on three machines at an MTU of 1,500: commits after 206 s and 218 s more, and one session closed in 9 minutes. The
arbiters paced at about 2.6 Mbit/s; small packets take another 11% of a link. In namespaces, the light model had 0 closures in 45 s, against 33 before.

Short overloads remain, so a control connection that is retransmitting sends heartbeats on the bulk connection too. The run without that had 3
closures in 4 minutes, which is weak evidence. It does nothing in the transport benchmark, whose bulk connections are never idle.

## 200 Mbit/s at 90 ms: not full

Two machines at an MTU of 1,500, two workers on each, 268 MB per step in each direction at once. Headers leave 191 Mbit/s, and fill and drain about 184.

| build | loss | steps, s | payload, Mbit/s |
| --- | --- | --- | --- |
| Before | 0.1% | 13.5, 14.3, 15.3 | 140 to 160 |
| Paced, four runs | 0.1% | 15.0, 12.8; 13.6, 16.0; 13.2, 13.1; 14.6, 14.2 | 134 to 168 |
| Paced | none | 16.2, 13.5 | 133 to 159 |
| Paced, one worker on each | 0.1% | 15.4, 14.6 | 140 to 147 |

Random loss is not what limits it, and pacing gains nothing measurable. Flows that the application limits never leave BBR's start-up phase, and
pace at three times their estimate. After each stall (a loss, or probably BBR's periodic 200 ms at four packets) the backlog leaves as one burst
and overflows the queue; 1 to 4% of the segments were retransmitted. A window without pacing grew to 20 MB here, and lost 10%. A target of 20 ms cut
retransmissions to 0.5% with no faster steps. Ignoring single rounds of delay, limiting the decrease and allowing less in flight made no
difference or were worse. Not tried: capping the sockets' pacing rate at the arbiter's rate, and datagrams instead of TCP.

## Second design: the kernel finds the rate

Everything above describes the arbiter of version 0.1.0, which is gone. On 50 Mbit/s at 120 ms with jitter, loss and reordering together it got 23% of
the link, where plain TCP got 83%: it read jitter as a queue, and a chunk that waited behind a lost packet as an overload.

| option | outcome |
| --- | --- |
| Keep demands and grants, and grant whenever the gateway's socket drains | Not built. A grant that a busy worker has not spent holds the link idle, as it did with the first window |
| Push everything to the gateway, and sort it there | Not built. Up to 8 MiB per receiver would cross the link after a cancellation, which is 22 s at 3 Mbit/s, and chunks of one stream would overtake each other |
| A token bucket at a configured rate, over direct connections | Not built or measured. Workers are not told their links' rates, and the first design's half a dozen BBR flows overflowed the queue |
| **A window per sender at the gateway, which picks the earliest deadline among the senders' oldest chunks** | Kept. One credit message per chunk, no demand, no rate. About 300 lines instead of 750 |

`benchmarks/link_throughput.py` on two Zen 5 virtual machines at an MTU of 1,500, two workers on each, both directions saturated. Payload Mbit/s.
"Lossy" is 25 ms of jitter, 0.3% loss and 1% reordering. TCP is one BBR connection, as the mean of its two directions. A first step includes the
start of the processes and their handshakes, and every step includes fill, drain, update and commit.

| link | TCP, each run | first steps | later steps |
| --- | --- | --- | --- |
| 200 Mbit/s, 90 ms, lossy | 99, 99, 93, 97 | 101, 84, 96, 89 | 92, 128, 130, 83, 134, 136, 95, 129 |
| 200 Mbit/s, 90 ms | 130, 139 | 130, 123 | 145 to 158 |
| 50 Mbit/s, 120 ms, lossy | 36, 34, 39, 40 | 33, 35, 34, 36 | 36 to 41 |
| 12.5 Mbit/s, 40 ms | 11.7, 11.7 | 6.1, 11.0 | 11.1 to 11.3 |
| 3 Mbit/s, 150 ms, lossy | 2.64, 2.61, 2.62 | 2.38, 2.39, 2.47 | 2.49 to 2.53 |
| 3 Mbit/s, 150 ms | 2.67 | 2.42 | 2.51 |
| Namespaces, 100 and 10 Mbit/s, both ways round; the slow direction | 8.9, 8.9 | 9.0, 7.9 | 9.3 to 9.4 |

No session timed out in any run. The first run of each lossy row had whole subscriptions: every new request repeated all pending ones, which put 100 MB
on a control connection in three steps of 1,900 microbatches. Subscriptions are incremental since.

The step at 6.1 Mbit/s took twice its time; its logs were not kept. The steps of the lossy 200 Mbit/s link fall in two groups, near 90 and near 130,
for a reason that was not found.

## Third design: direct connections, and gateways only on slow links

On 200 Mbit/s links the gateways made release 0.2.0 slower than 0.1.0 when every stage is in every site. Measurements of a prototype showed two causes:

- **BBR's estimate collapses** on a connection that carries sparse messages and meets loss: from 137 to 3 Mbit/s within a second. A 30 MB burst then took 3.1 to 6.8 s
  instead of 1.6 to 2.0, without farpipe too. A benchmark that saturates the link cannot see this.
- **A gateway is a bottleneck.** Its 60 ms tasks took 600 ms during the exchange. At 10% speed it left 46% of the goodput, and with a 20 Mbit/s network 9%.

| who decides that a link needs gateways | outcome |
| --- | --- |
| The configured rate alone | Kept where there is one. Alone it would overload the slow links of every cluster that configures none, as 0.2.0 allowed |
| Gateways until one has measured a fast link | Not built. A fast link with sparse messages is never full, so it is never measured |
| The sum of the senders' rates | Not built. It needs a flood per burst |
| **Each sender, after a backlog of 3 s at under 100 Mbit/s** | Kept for links without a configured rate. Senders need not agree. It also moves a fast link that is saturated for long to gateways, where one flow does not collapse |

The threshold of 100 Mbit/s was not tuned: it keeps every link that 0.2.0 was measured on below 200 Mbit/s as it was. A direct chunk waits until its session is writable,
so a change of route leaves little behind, and a sender keeps the order of its deadlines.

Any connection whose socket blocks after a pause of 8 round trips selects its congestion control again, which returns BBR to its startup phase.

24 one-core Zen 5 machines with every stage in every site, `fenmark`'s links with 4 ms of jitter and 0.1% loss, and the solver of 0.2.0. One run of 70 s each,
so only the first difference is beyond the noise:

| each on top of the last | commit gaps after the first, s |
| --- | --- |
| 0.2.0 | 18.6; in a later run 16.1, 15.3 |
| Direct connections | 11.5, 10.1, 12.4 |
| [Sharded sums](sharded-sums.md) | 11.2, 9.1 |
| Restarting BBR | 11.2, 9.7, 7.8, 9.0, 8.3 |

`fenmark-linkbound` on the same machines, alternating, seconds per step: 16.5, 17.3 and 16.5, against 18.2 and 18.4 for 0.2.0 and 19.0 for 0.1.0.
These builds also have the faster kernels and the new coordinator.

`benchmarks/link_throughput.py --seconds 12` on lossy links without a configured rate, payload Mbit/s, alternating:

| link | first step, two runs | 0.2.0 | later steps | 0.2.0 |
| --- | --- | --- | --- | --- |
| 200 Mbit/s, 90 ms | 53, 69 | 67 | 80, 88, 91, 69 | 70, 83 |
| 50 Mbit/s, 120 ms | 26, 28 | 32 | 37.5, 37.8, 37.3, 39.8 | 38.4, 37.6 |
| 3 Mbit/s, 150 ms | 1.3, 1.7 | 2.1 | 2.15, 2.27, 2.24, 1.91 | 2.24, 2.35 |

No session timed out. The first step is slower: it now includes the coordinator's wait for joining workers, and 3 s of direct connections. The two were not separated.

The old solver learned link rates from the gateways. Giving it the configured rates instead made it refuse guests in one scenario, and the new coordinator needs neither.
Gateways still publish their throughput, for the status.

### A machine with a slow network

| how to find it | outcome |
| --- | --- |
| The rates of the objects that it receives | Not built. With one replica per stage and site, both ends of a transfer look slow, and a machine that has lost its work is never measured again |
| An echo of 500 kB from its site's workers in turn; five results in a row under 50 Mbit/s | 6 of 96 loaded machines were taken for slow, because one transfer spanned all five |
| The same under 30 Mbit/s, a second apart | One of 96, the same half-speed machine in three runs. A 20 Mbit/s machine among 24 gave 10.26 s per step, against 10.13 without it, in one run each. But on loaded machines with 0.5% loss inside the site, the verdict changed about 100 times |
| **The same, only against peers whose own probes are fast; recovery at twice the rate, after a time that doubles** | Kept. In the simulator, a 20 Mbit/s machine leaves 98 and 100% of the goodput of `fenmark` and `fenmark-spread` without it |

The limit is absolute, so a machine with 100 Mbit/s among others with 10 Gbit/s is not found. The first payload after a probe's start is left out of its rate: counting it made a slow machine look fast.

### The transport's CPU time

The event loop of four loaded workers on separate machines spent 29 to 43% of its time in the kernel, 3 to 5% in AES-GCM, and most of the rest in the protocol and the allocator.
It woke 125 to 165 times a second, and the leader's wake-ups took 800 µs on average, so their work matters more than their number. Changes, not measured one by one:

- `SO_RCVLOWAT` wakes a reader once per frame instead of once per batch of packets.
- Ciphertext goes to a plain buffer. OpenSSL's memory BIO cleared it before each write and after each flush.
- A stream on a direct session is no longer probed after each pause, because that session loses chunks only by closing.

Not built: heartbeats that wake nobody, estimated at 0.1% of a core.

## Links without a configured rate start on gateways

The third design was slower than 0.2.0 on such links. Traces of every chunk on real machines showed five causes.

| cause | change |
| --- | --- |
| In its 3 s of direct connections, a 3 Mbit/s link was given 7 s of data. Those connections then starved the gateways', whose BBR estimate collapsed: 2 of 50 Mbit/s for 8 s | A link is slow until a worker's first step is agreed |
| Senders disagreed, and returned to direct connections one by one. The direction of the gradients never has a backlog, so it never used gateways | A gateway that is backlogged for 3 s floods its throughput, and both sites follow it |
| A gateway measured the filling of its socket's buffer as the link's rate, and opened its window to 4 MiB. The whole step entered its queue, so each moved microbatch crossed the link twice | The window ignores measurements under 0.25 s |
| A background frame under 16 KiB left its session writable, so data overtook it for a whole step. The first commit at 200 Mbit/s came 20 s after its update | A waiting background frame makes the session unwritable. The commit then took 0.6 s, in one run |
| BBR's estimate also collapsed without a pause, on a lossy 200 Mbit/s link: from 100 to 3 Mbit/s, and back within 18 s | BBR also restarts when its estimate is under a third of its peak |

A sender's own backlog still returns it to the gateways, but only if its rate times its site's workers is under 100 Mbit/s: two senders at 60 Mbit/s each are no slow link.
A probe of the rate at the start was not built. It must be long enough to leave slow start on a fast link, and so takes seconds of a slow one.

The price is that the first step of a fast link without a configured rate passes gateways, as in 0.2.0. If a gateway's own machine limits that step to under 100 Mbit/s
for 3 s, the link stays slow for as long as that repeats; an entry in `cluster.links` avoids both.

`benchmarks/link_throughput.py --seconds 12 --repeats 3 --farpipe NEW OLD` on two AMD EPYC virtual machines at an MTU of 1,500, with 24 ms of jitter, 0.3% loss and 1% reordering,
and no configured rate. Payload Mbit/s, three alternating runs:

| link | plain BBR | first step | 0.2.0 | later steps | 0.2.0 |
| --- | --- | --- | --- | --- | --- |
| 200 Mbit/s, 90 ms | 90 | 100, 84, 98 | 96, 96, 94 | 111 to 120 | 62 to 132 |
| 50 Mbit/s, 120 ms | 38 | 31.7, 29.7, 29.2 | 29.5, 28.8, 25.7 | 33 to 40 | 31 to 40 |
| 3 Mbit/s, 150 ms | 2.5 | 1.95, 2.07, 2.07 | 2.15, 2.15, 2.13 | 2.22 to 2.29, and one at 1.81 | 2.29 to 2.34 |

No session timed out. The 3 Mbit/s link remains 3 to 4% behind by medians. Before these changes its first step got 1.15 and 1.17, and that of 50 Mbit/s 22 and 16, in two runs each.
The changes were not timed one by one.

Part of that gain is a change of the benchmark, which now gives each worker its own `--machine`. Otherwise this release also copies each state across the link, which 0.2.0 never did.
With one machine per stage, and before the change for background frames, first steps got 1.30 to 1.57 against 1.84 to 2.14, and 23 to 25 against 27 to 30. That was not repeated afterwards.

In step 1 the gateways still change a few times, probably because one job of a few milliseconds marks a worker's CPU as slow. The table's build marked none before step 2. That was not kept: a build without it,
and without the change for background frames, had first steps of 1.81 to 1.96 against 1.79 to 1.95, and 26 to 31 against 30 to 31.

## The window of microbatches

A replica worked on its first 32 to 64 unfinished microbatches, which filled 77% of 200 Mbit/s at 200 ms with jitter. The window is now six times the gradients that arrive in the
shortest round trip through the later stages, up to 16 times its least size. The last stage has no round trip to measure, so a stage also takes every microbatch whose gradient is requested.
The link test has that case again, and 2,000 Mbit/s at 2 and 200 ms. It is simulated: a real pair of workers also has at most 8 MiB in flight, which is 335 Mbit/s at 200 ms.

| option | outcome |
| --- | --- |
| Growing whenever the replica idles | Not built. It idles too when a link or a later stage is the limit, and a task's protocol time is linear in the window |
| The kernel's round trip of each session | Not built. It misses the later stages and links |

## Why a shard takes half a second

On 96 machines the two crossings of a shard took 0.15 to 0.3 s on some connections and 0.5 to 1.2 s on others. Bursts of 1.2 MB every 8 s on one connection, at 200 Mbit/s, 65 ms and 0.1% loss,
until the acknowledgement:

| connection | first burst, s | later bursts, s |
| --- | --- | --- |
| BBR, three connections | 0.52 to 0.57 | 0.12 to 0.27 |
| BBR, restarted before a burst; two connections | 0.52 | 0.12 to 0.19 |
| Cubic | 1.79 | 1.2 to 3.2 |

So the cost is slow start, on connections that are new because a shard's roots change with the shares. Rounding the shares to three levels did not keep the roots: with 48 replicas per stage,
92% of the crossings were still on new connections. Coding and hashing are not the cause: a shard's merge took 3 to 30 ms in most jobs. The second hash of a received sum was left.

## The rules in 0.4.0

Workers connect directly, and the kernel's BBR sets the rates. A sender always sends the chunk that the pipeline needs
first. Many connections would overload a slow link, so such a link carries all objects on one connection, between a
**gateway** worker at each end. A link is slow if its rate in `cluster.links`, or else its measured rate, is under
100 Mbit/s. A link without an entry also has gateways during the first step. A worker whose own network is slow loses its
roles and its work until it recovers.

In a large cluster, activations and gradients also cross a configured link of 100 to 560 Mbit/s between gateways, one pair per 70 Mbit/s. They are chosen by name, and the coordinator keeps shares off them.
The pairs of replicas change from step to step, and a new connection would spend five round trips in slow start. Sums and states stay direct.

A site that hosts no stage gives a slow link a **detour**, if `cluster.links` has all three links and the two further ones have at least half of its rate. A message that the link
does not take at once passes the gateways of that **relay site**, in a stream of its own. The coordinator gives such a site no stage while every stage has a home worker.
A detour that is measured as slower than that is not used for 20 minutes.

A worker with 8 threads or more encrypts, sends and receives objects on up to 6 **network threads**. The protocol stays on one thread.
