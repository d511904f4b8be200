# M47: An unreadable metadata file loses its exclusions

**Found by** a model's review.

**How it showed.** By reading: a worker that cannot read `metadata` at its start writes a new one without the exclusions.

**Cause.** An unreadable file counts as damaged, so that it does not prevent a resume (M20).

**Fix.** The read is retried for 10 s. Metadata with exclusions or suspects is also written to `audit_findings`, which replaces a missing, damaged or unreadable `metadata`. Cost: a second write, only in runs with findings. If both files fail, only peers have the exclusions.

**Test.** `test_exclusion_survives_temporarily_unreadable_metadata`.
