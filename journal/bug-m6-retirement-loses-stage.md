# M6: The retirement check passes while the new worker lacks a stage

**Found by** an independent model's test.

**How it showed.** The new worker showed as `computing` with one of its two stages. After the old one left, the run replayed from step 1.

**Cause.** A worker's state came from its first stage, and the alert ignored the last commit.

**Fix.** A worker is `catching_up` until every hosted stage is current, and `history_unmirrored` covers the last commit.

**Test.** `RandomMirrorTest`.
