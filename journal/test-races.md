# Tests that raced with their runs

## Problem

A check failed once in CI: a test waited for its last worker to answer `status`, but the 30-step run had finished and
exited within 0.5 s. Reading all tests for the same assumption found it in every fault test. The launcher learned of
commits through a pipe that never made a worker wait, so a fault after step 20 of 30 had only the latency of ten tiny
steps, about 0.3 s, in which to start. Tests that waited for a step and then sent a signal passed without testing
anything if the run had ended, and one (clock jumps) failed.

## Options

| option | result |
| --- | --- |
| More steps, or slower links | Only widens the window, and every speed-up narrows it again |
| Repeat a run whose fault came too late, with more steps | Sound, but hard to tell from retrying until a test passes |
| Make every run endless | Loses the end of a run with dead or paused workers. Used where the end does not matter; the reference trainer is then killed at the same step |
| **A worker writes a report only after the launcher has read the previous one** | Six lines. A run is at most two reports ahead of the schedule, at any speed. Real steps take seconds, so the wait never happens there |

A scheduled `pause` of a whole stage is now a barrier: a test waits for the fault's record, acts, and kills the paused
workers, which the launcher restarts. One test stops the launcher for 2 s and checks that its fault still arrives.

Other assumptions that were removed:

- A status is complete on the first query. Stages are collected for 0.5 s, which load can exceed.
- A stall lasts. After 60 s a spare worker of another stage can end it.
- The wire ratio is at least 8 with two replicas. Hedging repeats messages under load. The bound is now checked with
  one replica, and half of it with two.
- Load only lengthens a throttled process. It can also delay the limiter while the process runs on another core.

Left as they are: faults with `after_seconds`, of at most 0.3 s, rely on the links' latency and on process restarts as
lower bounds of the time that the rest of the run takes. The snapshot test gives a mirror 8 steps, each of which needs
the mirror's disk and more round trips than the copy does.

The Python suites then passed twice with six test processes on two cores of a loaded machine.
A later pass with eight processes found a bug in `plan`: with task times distorted by the load, it proposed a middle stage
without a layer, which no command accepts. Very unequal speeds do the same on an idle machine.
