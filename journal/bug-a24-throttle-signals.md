# A24: Ctrl-C under `throttle` kills the program

**Found by** an independent model's test.

**How it showed.** `train` lost the steps since its last commit.

**Cause.** The program has its own process group, so only `throttle` received the signal, and its death sent SIGKILL.

**Fix.** `throttle` forwards SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGUSR1 and SIGUSR2, and waits for the exit.

**Test.** `test_interrupt_under_throttle_commits_the_computed_steps`.
