# S538: a late worker's advice names a step that never was a snapshot (open)

**Found by** an independent model's tests of 143c00ee, which caused it.

**How it shows.** `checkpoint.snapshot_every` is changed while the loss rises, and a worker is added. After the divergence its command fails with "run 0 does not retain step 192", and changes nothing.
The command of a worker that holds an early step runs.

**Cause.** A worker without a healthy checkpoint applies the present retention policy to the whole log (`ListClusterSnapshots`).

**Why it is open.** Only the peers know which steps they hold, and the advice reads only the worker's directory. Without the estimate, every late worker would name a diverged step again (S404),
whose fork succeeds and is worse than a refusal. A fix would keep the peers' last inventories for the advice.

**Test.** None: the reproduction needs a worker that joins between the rise and the divergence, which depends on timing.
