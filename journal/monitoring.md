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

## Details that the manual omits

- Progress lines wait for a blocked stream until 10,000 are queued, or until 2 s after the run's end. A report that cannot be written is completed later, and `tensorboard/`
  is created again if it was moved. `train` and `launch` exit with status 1 if `commits.jsonl` is still incomplete at their end.
- `epochs` counts the tokens read from the current sources, over their total size. A restarted worker remembers the usual interval between commits.
- `new_run` is empty once the answering worker has restarted, or has met a worker that stored the run earlier. `site_losses` is empty in one site, or while a stage `is_stale`.
- `straggler` ends at 80% of the usual speed. `archive_behind` begins once the archive has lacked a snapshot for 5 s and a later one is committed.
  `unaudited_commits` lasts until a rollback has left those steps behind. A fork that changes the data resets the level of `loss_creep` and `boundary_creep`.
- `/readyz` ignores other workers' faults. On the port of `launch`, it covers every reachable worker.
