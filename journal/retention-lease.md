# The lease on retention, and `pin` as a request

## The problem

`fork`, `pin` and `export` all choose a step and then need it to stay. Each had its own means. `fork` made every disk thread sleep for 8 s,
which stopped commits and caused F123. `pin` wrote files, which workers polled every 250 ms; they surveyed each other, and wrote a file that
`pin` polled. `export` retried five times: with 100 ms per read of a checkpoint, release 0.3.1 failed with "no checkpoint of it is retained".

## The lease

A client names steps, or all, and a duration. The worker defers their deletion by its monotonic clock, and does nothing else.

| question | options | choice |
| --- | --- | --- |
| What it covers | Everything until the release; or only the chosen step | Everything only until the step is chosen. Otherwise a long download would keep each commit's checkpoint |
| Deferred files in `Inventory` | Listed; or omitted once expired | Omitted. A small model commits a hundred steps per second, and an inventory holds about 1,500 |
| Renewal | One thread for all workers; or one for each | One for each, so that a silent worker does not make the others' leases lapse |
| A paused client | Trust its last check; or let the worker decide | The last renewal lasts 60 s, the origin is looked up after it, and a worker accepts the fork only with 10 s left |

The run now commits during a fork, so a fork at "the last commit" abandons the few steps that follow its choice.

## `pin`

It leases the steps, reads all inventories, sends the pins, and judges by the inventories that follow each worker's fsync. `PinUpdate` is
only the set of pins. The documented `farpipe pin STATE_DIRECTORY` has no secret:

| option | result |
| --- | --- |
| A Unix socket in the directory | Copies and backups of a directory fail on sockets. Not built |
| A copy of the secret in the directory | It would reach every backup. Not built |
| Keep the polled files for this case | Two protocols. Not built |
| **The worker records the path of its secret file** | Chosen. From outside a container, `pin` needs an address |

`train` answers no requests, so its lease is a lock, which it only tries: it skips a deletion instead of waiting.
