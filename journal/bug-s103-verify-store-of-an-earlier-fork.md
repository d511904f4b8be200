# S103: `verify` reports the store of an earlier fork as another run

**Found by** an independent model's test.

**How it showed.** After two forks, `verify A B A/parents/1` reported a violation.

**Cause.** `CheckSameLineage` compared the ID of a directory without `forks.json` only with that of the first run.

**Fix.** Such a directory may hold any run of the newest history. A first attempt tested for an empty history and failed, because
`ReadRunHistory` falls back to the run of `run.json`.

**Test.** `test_store_of_an_earlier_fork_is_no_violation`.
