# C400: `test_a_stale_paused_minority_does_not_fork_alone` fails now and then

**Found by** CI, and reproduced by an independent model in 5 of 72 runs under load.

**Causes.** Most failures were [F402](bug-F402-roster-stored-late.md), a bug of the product. In the others, the test killed a worker that had logged a commit, but not yet saved its own state of it, so that `fork` refused with another message.

**Fix.** F402 is fixed, and the test no longer waits for the roster. `kill_with_complete_commit` suspends the worker, and kills it only if it has both stages of its last commit.

**Not explained.** One run at a load average of 170 got no status within 3 s.
