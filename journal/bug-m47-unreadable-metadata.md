# M47: An unreadable metadata file loses its exclusions

**Found by** a model's review.

**How it showed.** By reading: a worker that cannot read `metadata` at its start writes a new one without the exclusions.

**Cause.** An unreadable file counts as damaged, so that it does not prevent a resume (M20).

**Fix.** In part: the read is retried for 10 s. A longer error still loses them, unless a peer has them.

**Test.** The test that is marked `expect_failure("M47")` shows what remains.
