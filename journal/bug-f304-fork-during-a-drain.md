# F304: a fork ended a drain with "Interrupted"

**Found by** an independent model's fault tests.

A worker restarts to follow a fork, and a draining one exits instead. Its last line did not begin with `Drained`, but neither did it say that the disk is still needed. It now gives the cause, and advises keeping the directory.
So does a worker that gets `SIGTERM` during a switch, or before it has joined a run.

**The limit:** the drain does not continue in the fork. The next process would have to verify its files and rejoin within the rest of the grace period.

**Tests.** `test_run_switch.py`, `test_drain.py`.
