# M202: New workers count as copies before they have the commit log

**Found by** an independent model's test.

**How it showed.** `status` listed two new workers of a second site as current replicas and as holders of step 15,153. The old site was
then lost, and the last commit went back to 1,280, the end of their logs.

**Cause.** A joiner computes and saves what its leader assigns while it fetches the log, oldest first, at 256 records per round trip.
Each checkpoint in an inventory was a receipt.

**Fix.** `Ledger::ListUnresumableSteps` marks the checkpoints, of any stage, that are too far beyond the worker's own log. They count for
neither the commit rule nor `checkpoint_holders`, `single_copy`, `history_unmirrored`, mirrors or the end of a run. Such a replica is
`catching_up`, and the last choice for a copy. Snapshots and pins already needed their record. After 8 batches, the requests in flight double
with each round trip, up to 16. By that arithmetic, 100,000 steps take about 35 round trips instead of 391.

| option | result |
| --- | --- |
| The inventory carries the end of the log, and the leader requires the last commit | One more message per step, and a round trip between consecutive commits |
| The joiner fetches the newest records first, and counts at once | It could resume, but a loss of the old site would leave a permanent gap: no `commits.jsonl`, no hash chain for `verify`, and no check of a replay. Those records cannot be computed again. Not built |
| The joiner judges its own checkpoints, and the fetch is pipelined | Chosen. The list is empty in the steady state |

Cost: if the joiner is the only second machine or site, commits wait for its log, as they do for its state.

A wrong guess: pipelining from the first batch. It ended the fetch of 2,000 records before `LateJoinTest` could see commits during it, and a
short log gains little, so the first 8 batches stay serial.

**Tests.** `LateJoinTest.AJoinerIsNoCopyUntilItHasTheLog`, `LateJoinTest.TheSecondEightBatchesOfALogTakeThreeRoundTrips`. The simulator's
safety checker now counts a holder only if its durable log is within three commit intervals and two steps of the state.
