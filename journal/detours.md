# Detours through an idle site

## Problem

`fenmark-linkbound` sends 16.8 MB per step in each direction over two links of 12.5 Mbit/s, which takes 10.7 s, while the third link is idle. A detour over that link would also use one of the busy ones.
An earlier model gave under 7% for that, but 12.5 s became 7.1 to 7.6 s with two computing sites, whose only boundary then has the direct link and the way through the third site.

## Options

| option | decision |
| --- | --- |
| A fixed path for each pair of workers | Rejected: a boundary has about five pairs, with unequal shares that move |
| Changing a stream's path when it is drained | Rejected: each change idles the stream for a round trip |
| Striping chunks at the gateway, and ordering them at the far one | Rejected: it needs its own detection of losses, and the slower path delays every message |
| **A third stream per subscriber** | Kept. A message that has not begun takes it whenever the first link's gateway has credit, so the two paths balance themselves. Gaps are detected as in the other streams |

Only the detour's first gateway gives credit. At most three messages per subscriber are unacknowledged, which bounds the queue at the second. Sums and states stay on the direct link.

## Results

| | without | with |
| --- | --- | --- |
| Two stages in the simulator, whose link alone needs 5.4 s (`detour_test`) | 6.1 s | 3.65 s |
| The same shape under `launch` (width 128, uncompressed), steps 5 to 7 of one run each, with equal digests | 5.89 s | 3.72 s |
| The step in which a relay dies; in which its site is cut off | | 4.6 s; 5.6 s |
| The step in which the second link drops to 1 Mbit/s; later steps | | 13.9 s; 6.1 s |
| `plan configs/fenmark-linkbound.toml`, by its simulation. It now leaves west without a stage | 12.3 s, by its formula for the same two sites | 7.0 s |

**On slower cores, `plan` proposes no relay.** On a 32-core AMD EPYC machine it kept three computing sites, with a busiest link of 10.9 s in a predicted step of 15.0 s.
Under `launch`, steps 4 to 8 of each release's own proposal gave 9,082, 9,077 and 8,852 tokens/s (00ad4a82), against 7,612, 7,415 and 7,222 with 0.3.1, in alternating runs with `train`'s digests.
That is **1.22x, against a target of 1.5x.** The relayed layout of the whole job has not been launched.

## What failed

- **Requiring the gateways' sessions in the link state.** Only the sessions of the ring are advertised. A detour whose second link is cut is now simply used; it costs 2% against none.
- **A relay that restarted or was cut off** gave itself stages while it was alone, and kept them for `rebalance_delay_ms`. Its states and totals took the steps to 9.7 s. It now drops them as soon as their other replicas are current.
- **Charging the detour's links at their measured rates** for the standbys. A slow second link then made the estimate of the step 30 s, which admitted standbys on the direct link: 7.35 s instead of 6.1.

## Limits

- A link-bound layout has no standbys, as before. After the loss of a computing site, the relay site takes over from a mirror or by a replay.
- Links without an entry in `cluster.links` get no detour.
- With messages of 16 kB on 4 Mbit/s, an independent test saw under a tenth of them take the detour. The relays report none of the bytes that they pass on.
- `launch` counts a detour's bytes by kind for the direct link, and only its `wire_bytes` show where they went.
