# S401: a healthy large cluster raises `history_unmirrored`

**Found by.** An independent model's tests of release 074dfce0. It breaks P387 and P67.

**How it showed.** With 40 workers or more, most calls of `status` said that there was no current report on the copies.

**Cause.** Every closed session counted as a possible exit of a holder for 2 s, and workers with over 24 sessions close idle ones all the time.

**Fix.** A session that either end may have closed as idle does not count. The exit of such a peer is known from the flood of its neighbours' records, as that of any distant worker is.

**Test.** `IdleSessionStatusTest`.
