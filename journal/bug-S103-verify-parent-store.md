# S103: `verify` reports the store of an earlier fork as another run

**Found by:** an independent model's test.

**How it showed:** After two forks of a cluster, `verify A B A/parents/1` exits with status 1: "violation: A/parents/1 belongs to run X, and A to run Y". The directories are intact. `A/parents/0` is skipped with a note, and release 0.3.0 accepts both.

**Cause:** `CheckSameLineage` (src/audit/verifier.cc:43, 5dd9ee0) compares run IDs by index from 0. A directory without `forks.json` has only its own ID, which is compared with that of run 0, although the newest history lists it at index 1. A stale worker that has lost both copies of `forks.json` gets the same message.

**Fix:** none.

**Test:** tests/end_to_end/test_verify_parent_stores.py.
