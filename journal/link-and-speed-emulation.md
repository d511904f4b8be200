# Emulating links and slow machines without root

`launch` must impose a shared rate, a latency, partitions and unequal speeds on unmodified workers, as
an ordinary user. That rules out `tc`, network namespaces and cgroups. All figures are from a shared
32-core Zen 5 virtual machine under other load.

## How a connection reaches the proxy

| option | verdict |
| --- | --- |
| Workers advertise a proxy port instead of their own | The proxy learns the destination but not the source, so it knows neither the link nor the pair. All traffic inside a site would pass through it too |
| The same, with one loopback source address per worker | Identifies the source, but still carries local traffic: 294 MB of gradient sums per `fenmark` step, all at the end of the step, through one thread |
| **HTTP CONNECT, with one proxy port per worker** (chosen) | The port names the source and the request the destination. Addresses stay real, so `status` and workers started by hand need no proxy. `--no-proxy` lets local traffic bypass it, except between pairs that the fault schedule separates |

Ports are reserved by binding with `SO_REUSEADDR` and not listening. Passing each worker a listening
socket would be free of races too, but a dead worker would then accept connections and stay silent,
which turns every crash into the slower kind of failure.

## The bottleneck

The proxy reads from a socket only when the link is free, one quantum (1 ms of the rate) per flow in
turn. The queue at the bottleneck is therefore the sender's own socket, and back-pressure needs no
code. Two details decide the accuracy:

- The link's clock may lag real time by up to 20 ms while flows are waiting, so a late wake-up costs no
  rate. An idle link earns no credit, and the delay is never shortened.
- The proxy's receive buffers hold 5 ms of the slowest link, with `TCP_MAXSEG` lowered to match.
  Default buffers would add seconds of queue at 12.5 Mbit/s.

Measured rates are within 0.4% from 3 to 200 Mbit/s with 1 to 64 flows (`measurements-0.3.0.md`). One flow at
2 Gbit/s reached 1,900 to 1,977 Mbit/s.

**Tried and dropped: deadlines on a 1 ms grid,** so that all timers share a wake-up. Run side by side
with exact deadlines:

| 90 ms round trip | exact | grid |
| --- | --- | --- |
| proxy CPU, 12.5 Mbit/s, 8 flows | 11.7% | 9.1% |
| proxy CPU, 2 Gbit/s, 8 flows | 51% | 34% |
| rate of one flow at 12.5 Mbit/s | 12.48 | 11.43 |
| rate of one flow at 2 Gbit/s | 1,977 | 1,570 |
| round trip at 200 Mbit/s, ms | 91.7 | 94.0 |

The guess was that wake-ups dominate the cost and that nothing else would change. They do, but reading
two quanta at once empties the small receive buffer, and the link then idles. Accuracy won.

## Speed

A CPU quota, such as a cgroup's or one that polls `/proc/PID/stat`, lets an idle worker save up time and
then run a task at full speed. A pipeline's workers are often idle, so a "half-speed" worker would have
the latency of a fast one. A fixed duty cycle of `SIGSTOP` and `SIGCONT` stretches every task alike. Its
period of 10 ms is short against a task (35 to 130 ms). Each phase is timed, and the error is carried into
the next. A busy loop got 0.999, 0.454 and 0.294 of a core at speeds 1, 0.5 and 0.3 at a load average of
19; the shortfall is time lost to other processes on its core. The cost is about 0.2% of a core per
limited worker, and up to one stopped phase of extra latency for its messages.

A busy loop was the wrong test. A real worker of speed 0.3 ran its tasks at up to 0.39, and one of 0.5 at 0.52, which
showed when their traces were compared with `plan`. The main thread receives `SIGSTOP`, and on a pinned core it first has
to wait for the compute thread's time slice. The limiter now also reads the process's CPU clock, and charges whatever
exceeds the running phase. The same workers then ran at 0.29 and 0.48; their event loops get the rest. The accounting is now a class without a clock,
`DutyCycle`, whose test simulates stops that take effect up to 3 ms late.

## What 300 workers showed

- The launcher wrote each `pid` file with an fsync. Behind the workers' own fsyncs, worker 214 started
  24 s after the first. The file is now written without one.
- That file's temporary name ended in `.tmp`, and a starting worker deletes such files.
- With 300 runnable workers the proxy got 9% of a core, connections timed out and were reopened, and it
  ran out of its 20,000 descriptors. Workers of a large launch now run at nice 19.
- After that error, the workers were killed and reaped one at a time, which took over 50 s. All are now
  signalled first.

The run was not repeated after these changes, so no launch of 300 workers has been seen to commit.

## Details that the manual omits

- If only removed workers have the last commit, `launch` copies it to the others. It refuses to start if those lag by more than 8 steps.
- While the launcher is suspended, the workers continue, unless it has a fault schedule. Its proxy serves only its own workers.
- The end of one fault leaves the others on that worker in effect. Of several speeds or disk delays, the one that started last applies, but `hang_disk` comes before `slow_disk`.
  A worker that still drains at the end of a `drain` fault is killed.
