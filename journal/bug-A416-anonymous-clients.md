# A416: clients without the secret could evict handshakes, hide warnings and starve `/metrics`

**Found by** an independent model's reading of 074dfce0.

| cause | fix | test |
| --- | --- | --- |
| At 1,024 unfinished handshakes the oldest was closed, so that many connections per round trip closed a worker's | The oldest of the host with the most is closed. One whose first TLS message has the right PSK binder goes last | `PendingHandshakesTest` |
| Refused clients shared the 200 warnings per minute with all others | They have their own limit. So do failed dials, of which a large cluster has as many | `ConsoleTest` |
| Each HTTP request queried the worker, on the only HTTP thread | Above ten queries per second, or half of the thread's time, requests share the last status, its formatted texts and the curves | `RateLimitedValueTest`, `MonitorLoadTest` |

A plain cache of one second was rejected, because a script that acts and then reads `/readyz` would get the earlier state.

**Cost.** Under such a load a status is up to a second old. Each eviction scans the 1,024 handshakes.

**Limits.** A client on the worker's own host address can still evict a connection whose first message has not arrived. Nothing here defends against a flood that fills the link or the kernel's queue.
