# M18: A worker without a stage never deletes its copies

**Found by** an independent model's test.

**How it showed.** Its checkpoints piled up.

**Cause.** The retention limits came only with a replica's assignment.

**Fix.** A copy assignment carries them too.

**Test.** `test_worker_without_a_stage_deletes_its_copies`.
