# A19: a late joiner stopped commits, or never caught up

**Found by** an independent model's test.

**Symptom.** An emptied worker stopped commits for 15 s at step 40,000. A transfer that outlasted 8 steps restarted without end.

**Cause.** The election needed only an open disk. Peers kept the totals of 8 steps, so an older state was of no use.

**Fix.** A worker that lacks more than one batch of records says so in its record, and leads only if no other replica can. After
one restart of a transfer, peers keep up to 256 totals, while the further ones are smaller than a state. After a second restart,
`status` reports the replica. Cost: one more state in the worst case of a worker's memory.

**Tests.** `LateJoinTest`.
