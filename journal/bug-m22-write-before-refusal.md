# M22: A worker changes a directory that it then refuses

**Found by** an independent model's test.

**How it showed.** A worker overwrote `pid` in a locked directory, and forked a directory of a newer format before it refused it.

**Cause.** Only the store took the lock and checked the format, after the start had written.

**Fix.** Every write of a start takes the lock first, and `CheckDirectoryIsCompatible` precedes them all. A higher `format_version` in both copies of `forks.json` is a newer format, and in one copy it is damage.

**Test.** `test_a_newer_format_is_refused_unchanged`.
