# C401: `test_wall_clock_skew_and_jumps_affect_nothing` failed in 3 of 20 runs

**Found by** an independent model's tests of 074dfce0.

**Cause.** libfaketime shifts the absolute time that Asio passes for a timer that is due, so a monotonic timer expired years later.

**Fix.** `unfaked_timers.c` precedes libfaketime, and passes those calls to the kernel.
