# Transport: two connections, a pre-shared key, and timeouts on congested links

All figures are from `benchmarks/transport`, which puts a TUN device with a rate, a 90 ms round trip, a tail-drop queue (100 ms unless
stated) and random loss under the kernel's own TCP. The launcher's proxy cannot answer these questions, because it ends TCP on both sides
and so has no loss and no congestion control. The machine was shared and overloaded (load 50 to 115 on 32 cores), so single runs vary.

## One connection or two

Control frames must not wait for bulk data. One connection with priority queues and `TCP_NOTSENT_LOWAT` bounds what waits in the sender's
kernel, but not in time: 128 KiB unsent plus one frame is 1.5 s at one ninth of 12.5 Mbit/s. And every lost bulk packet blocks the control
frames behind it for a round trip. The benchmark's `--pings-as-data` is that design.

| median round trip of a ping beside bulk data | one connection | two |
| --- | --- | --- |
| 12.5 Mbit/s, 9 sessions | 1,584 to 1,619 ms | 253 to 280 ms |
| 200 Mbit/s, 0.1% loss, 1 session | 193 ms | 103 ms |

Two connections cost a second handshake, hidden behind the first one's exchange of hellos, and pairing by a session ID. Data and
background frames share the second: a third connection would give a state transfer an equal share of the link instead of the remainder.

## Filling 200 Mbit/s at 0.1% loss

We expected BBR alone to do it. One session reached 122 to 126 Mbit/s, and nine reached 191. The limit was the send buffer: it holds
everything after a lost packet until that is repaired, more than two bandwidth-delay products (2.25 MB each), and autotuning stops at 4 MiB.

| one session, Mbit/s | no loss | 0.1% loss |
| --- | --- | --- |
| autotuning, up to 4 MiB | 187 | 122, 124, 126 |
| `tcp_wmem` raised to 16 MiB | 181 | 175 |
| `SO_SNDBUF`, 8 MiB effective (chosen) | 158 to 167 | 145 to 186, median 157 of 8 runs |

The gain has a price. Without random loss, the small buffer happened to stop BBR just short of overflowing the 100 ms queue; with the large
one it overflows and loses 11%. With a 300 ms queue it is back at 187, and two sessions reach 185 with the 100 ms one. Real links lose
packets and carry several sessions, so the large buffer stays. `SO_SNDBUF` is used only where `net.core.wmem_max` grants it, because on a
kernel with the old default of 208 KiB it would turn autotuning off for a far smaller buffer. Striping a session over several bulk
connections would need no sysctl, but needs reordering and adds flows to links that already suffer from too many (below). Not built.

## When is a peer dead?

A silent crash may cost 2 s, so the timeout is 1.5 s, with a heartbeat every 250 ms. Three things could make it misfire.

- **Our own pause** (SIGSTOP, a starved core). Silence is summed in ticks of 125 ms, and a late tick counts as at most two, so after a
  pause of any length the sockets are read before anyone is suspected.
- **A frame that takes seconds.** Progress is counted in bytes of ciphertext, not in frames.
- **Congestion.** This one did misfire. Many BBR flows on a slow link overload it, since each keeps at least four packets in flight, and
  a flow that loses three retransmissions in a row is silent for 3 s.

Live sessions closed in 45 s, one run each; the counts vary by a factor of two or three between runs:

| change, by itself unless stated | 12.5 Mbit/s, 64 sessions | 3 Mbit/s, 16 | 3 Mbit/s, 32 | the same, 3 s queue |
| --- | --- | --- | --- | --- |
| none | 22 | 4 | 36 | 60 |
| `TCP_THIN_LINEAR_TIMEOUTS` on the control connection | 35 | 2 | 44 | 78 |
| the same with Reno | 15 | 3 | 27 | 26 |
| retransmission timeout capped at 1 s (`TCP_RTO_MAX_MS`) | 12 | 1 | 46 | 84 |
| timeout extended by 6 times the longest recent gap between heartbeats | 2 | 3 | 11 | 14 |
| **timeout of at least 12 smoothed round trips** (chosen) | 5 | 0 | 10 | 0 |
| 16 round trips | 2 | 3 | 7 | 0 |
| 12 round trips and the gap rule | 10 | 1 | 12 | 0 |
| 16 round trips and the 1 s cap | 0 | 0 | 3 | 28 |

The kernel's round trip includes the queue, needs no state of ours, and stays frozen while the peer is silent. At 12 it changes nothing
below 125 ms, so a crash on an idle link is found as fast as before; on a saturated one it takes about 2.3 s. The gap rule added nothing to
it. Capping the retransmission timeout is harmful once the round trip exceeds the cap.

A wrong guess: that the peer's segments were arriving, but behind a gap. Counting `tcpi_data_segs_in` as progress gave 69 closes in five
runs at 3 Mbit/s with 32 sessions, against 70 without. The flows really are silent.

What remains: at 3 Mbit/s, 9 sessions had 2 closes in 8 runs, and 32 sessions have about one every 4 s. A timeout of 4 s removes them at 16
sessions, and 8 s leaves 2 to 5 per run at 32. A close costs a handshake, since transfers resume. The real cure is [fewer flows per slow link](link-scheduling.md).

The longer timeout exposed a bug, found by reading: a restarted worker counted as a duplicate if its predecessor's session outlived twice
the *configured* timeout. It now waits for twice that session's own.

## Authentication and the handshake

Certificates derived from the secret would need X.509 code on both ends; TLS 1.3's external pre-shared key needs two callbacks, and with
ECDHE it keeps forward secrecy. A recorded handshake allows offline guessing, so a worker warns about a short secret.

OpenSSL reads the socket directly and writes to a memory buffer, instead of going through `asio::ssl::stream`, which copies through a BIO
pair and makes one system call per 16 KiB record. A frame is decrypted into its final storage, and a batch leaves in one `send`. On
loopback 39% of the time is AES-GCM and 8% copying. In a worker's event loop AES is 1%, and the protocol's own bookkeeping about 70%.

With simultaneous dials each end can see either handshake finish first, so a rule that both apply locally ("the smaller name's dial wins")
must sometimes close a session that it has already reported. Instead the smaller name decides, and the other opens nothing before the verdict.

## Who exits on a mismatch

Two workers with different secrets cannot tell each other anything, and both may list the other in `--join`. Exiting on any refusal would
let a mistyped command end a healthy worker. So only a worker that has not started its node can fail: after 1 s if its very first attempt
was refused (the other was there first), and after 5 s otherwise (a newcomer would have exited by then). The same gate keeps a refused
worker from writing to its disk. Duplicate names are settled by uptime, which needs no synchronized clocks: the newer process exits.

## Format

The wire protocol changes between releases. Every connection is TCP with TLS 1.3 and a pre-shared key. Its identity is
`farpipe`, and the key is the SHA-256 of `farpipe pre-shared key 1`, a line feed, and the secret.

Inside TLS, a frame has the sizes of its header and its payload (u32 each), a MessagePack header of up to 1 MiB, and a raw
payload of up to 128 KiB. A session between two workers has a control connection and a bulk connection.
`src/transport/handshake.h` declares their first messages, in which the workers compare their versions, definitions and
numerics. `src/protocol/messages.h` declares all later ones.

One exchange never changes, so that `status` and `stop` work between releases from 0.2.0 on. A client sends a `Greeting` with the purpose
"stable query", and then the text `status`, `alerts` or `stop`. The worker replies with its protocol version, the pair
[error text, body size], and the object of `status --json` in the payloads of further frames. Its extra field
`directory_id` identifies the state directory that the worker has locked, so that a command on a directory ignores any other
process at its `address`.

## Timeouts

| key | default | meaning |
| --- | --- | --- |
| `peer_timeout_ms` | 1500 | A session is closed if its peer is silent for this long, or if a packet stays unacknowledged for this long after three retransmissions. After the latter, the worker's new connections use segments of 1,200 bytes, in case the path drops larger ones |
| `disk_timeout_ms` | 10000 | A disk that makes no progress for this long has failed. A compute job is hung after this long plus 20 times its usual duration, or after over 10 minutes if it is the first of its kind and none hung before the restart |
