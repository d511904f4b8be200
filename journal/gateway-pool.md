# Gateways on fast links

## Problem

On 192 machines, the last microbatch spent 2.1 s of its 3.3 s in four crossings of a link ([where the time goes](where-the-time-goes.md)). The first guess was that 64 flows
shared each link in no order. The traces showed that only at the first crossing. Elsewhere the late messages were on an almost idle link, and between workers that had not exchanged one before:

| steps 3 to 8, from a task's end to the start of the next stage's | new pair of workers, mean s | used pair | new pairs, of 64 messages |
| --- | --- | --- | --- |
| 40 ms, gradients | 0.19 to 0.25 | 0.06 to 0.08 | 4 to 34 |
| 90 ms, gradients | 0.49 to 0.54 | 0.15 to 0.19 | 7 to 38 |
| 90 ms, activations | 0.35 to 0.49 | 0.13 to 0.17 | 5 to 36 |

A message has 180 packets, so slow start takes five round trips. Shares and moves make some pair new in every step, and the step waits for its slowest message.

## Limit

One boundary's 16.8 MB take 0.67 s at 200 Mbit/s. In strict order, the other three crossings add one message (10 ms) each, and the delays 0.13 s: 0.83 s in all.

## Options

| option | outcome |
| --- | --- |
| A larger initial window | Not built. It needs a route or a BPF program, so root |
| Padding that opens a new connection's window a step ahead | Not built. It costs the link as much as the message, and does not help a late move |
| Grants from an arbiter, on direct connections | Not built. It orders the burst, but leaves the connections new |
| One pair of gateways, as on a slow link | Built. The fastest on one machine, but a one-core machine needs its whole core to relay 200 Mbit/s |
| **A pair for each 70 Mbit/s** | Kept |

| seconds per step | direct | three pairs | one pair |
| --- | --- | --- | --- |
| 54 workers and three stages on one loaded machine, with almost no computation and 256 KiB messages. The kernel's TCP, on a packet emulator with `fenmark`'s links and 0.1% loss; 45 s each | 2.45 | 1.91, 1.62 | 1.63 |
| `fenmark` on 192 one-core Zen 3 machines, from step 6, one run each | 7.32 | **6.23** | 6.7 to 7.7 |

The 1.91 includes two steps of 3.5 s, whose cause was not found; the others took 1.5 to 2.1 s. The run with one pair also had a gap of 15.5 s, when a machine with a failing network lost its sessions.

## Details

- The path belongs to a pair of workers, because their stream of chunks must stay in order. A pair that also exchanges sums or states stays direct.
- A producer's gateways follow from the hash of its name. With 18 producers the pairs' loads differed by up to five times. A rank would be even, but would move most producers at every change of the membership.
- Subscriptions and acknowledgements take the same path backwards. That opens the sessions inside the sites before the first chunk, and needs no other session across the link.
- Shares avoid the gateways, so they tend to become reserves. Choosing among the reserves [moved them](bug-A292-moving-gateways.md). A worker with a slow network or CPU is the last, so a slow gateway loses its role when `NetworkProber` finds it under 30 Mbit/s. Between that and 70 Mbit/s it keeps it.
- The pool is for configured links of 100 to 560 Mbit/s with a round trip of 10 ms or more, between sites of over 16 workers, in a run with a stage of over 8 replicas. On 24 machines the pairs are
  few and stay warm, and the cores have no time to relay. That was not measured.
