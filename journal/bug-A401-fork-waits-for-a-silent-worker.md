# A401: `fork` waited two hours for a silent worker

**Found by** an independent model's test.

**How it showed.** `fork` hung if a worker was paused, or a relayed one restarted, during its check.

**Cause.** The check may read a whole corpus and reported no progress, so its timeout was two hours, also for the connection. A relay sent
each message once.

**Fix.** The worker reports progress each second, for as long as the check's thread has used CPU time within the last minute. The client
waits 20 s. The relay polls a silent destination each second, and repeats a block only when the answer shows that it was lost, so a
slow link gets no duplicates. A destination that has restarted handles the request again. The relay gives up when its client does.
Relayed downloads of checkpoints now survive short outages too.

**Rejected.** An unconditional heartbeat would wait for ever on a hung data mount. A count of the process's reads would include those of training.

**Cost.** A worker whose check is blocked in one read for 80 s counts as absent.

**Tests.** `QueryRelayTest`, and `QueryProgressTest`.
