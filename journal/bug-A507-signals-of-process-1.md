# A507: Ctrl-C hung `train` as process 1 of a container

**Found by** an independent model's test of A505's fix, which had caused it.

**How it showed.** After Ctrl-C in a first step of over 10 s, `train` printed "Stopped after step 0", and only SIGKILL ended it.

**Cause.** Linux discards a signal without a handler for process 1, so `raise` returned while the commit mutex stayed locked. And the first step had no
measured duration, so it counted as stalled after 10 s.

**Twins.** SIGTERM hung in the same way. A second signal and the timer of the grace period had no effect, and an ordinary Ctrl-C exited with 0.

**Fix.** `ExitBySignal` exits with 128 plus the signal's number if `raise` returns. The handlers stay installed, and call it at the second signal. The first step
counts as stalled only once the process uses less than 0.2 s of CPU time in 10 s.

**Limit.** Outside the steps, and for Ctrl-C with `commit_every = 1`, `train` has no handler, so process 1 ignores the signal, as in earlier releases.

**Tests.** `test_container_signals.py` and `InterruptHandlerDeathTest`.
