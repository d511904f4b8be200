# S99: `summary.json` stays stale if an invocation only recovers commits

**Found by** a model's review.

**How it showed.** If a resumed run is killed between its last commit and its summary, every later invocation leaves the step, digest and loss of the earlier one.

**Cause.** An invocation without a timed commit kept any existing summary, to preserve its rates.

**Fix.** It keeps the summary only if that has the digest of the last commit. Otherwise it writes one without rates.

**Test.** `test_summary_describes_the_last_step`.
