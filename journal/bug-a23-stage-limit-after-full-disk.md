# A23: a restart on a full disk capped a worker's stages

**Found by** an independent model's test.

**Symptom.** Two workers that restarted on nearly full disks hosted 6 of 8 stages, also after the space was freed.

**Cause.** `CountStorableStages` ran only at the start.

**Fix.** A worker that cannot host every stage counts again every 5 s, and advertises a higher limit.

**Test.** `test_worker_hosts_more_stages_once_disk_space_is_freed`.
