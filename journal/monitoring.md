# Monitoring: a client of the workers

**Problem.** `status`, the page and Prometheus all need the whole run, from `launch` or from any worker, and no worker's traffic may grow
with the cluster.

**Options.** Per-worker metrics are Prometheus's convention, but need a scrape target and an open port on each of up to 1,000 rented
machines. Pushing status to `launch` would not work on real machines. We chose one query, answered by any worker, which polls the stage
leaders only while it is being asked. The HTTP server is an ordinary client of that query on its own thread, so `launch` and `worker` share
it and it cannot delay the event loop. The price is 0.5 s for the first answer. Curves come from `commits.jsonl`, so they survive restarts.

**Libraries.** Debian ships cpp-httplib and prometheus-cpp only as shared libraries, and the binary must run on a bare system. libevent's
HTTP server links statically. The Prometheus text format and TensorBoard's records are about 100 lines each, and the tests read them with
the real `prometheus_client` and TensorBoard.

**What screenshots of a straggler and a stall showed.**

- One table row per site left two thirds of the grid empty when stages sit inside sites, and pushed the links off the screen. A site is
  now a block that spans its stages, so disjoint sites share a row.
- In a stall every surviving worker was green and "computing". They are now grey and "waiting", so the red stage stands alone.
- The banner said that step 22 was waiting for a stage while step 22 was already committed: leaders' replies are up to 0.5 s old. A reply
  from before the last commit no longer names a wait.
- The ratio cannot be computed from byte counters and commits, because steps overlap and workers restart. Workers now report how many
  tasks they ran, beside the bytes.
