# F28: races with a switch

Found by an independent model's test.

**Symptom.** `SIGTERM` was lost, `launch` could exit 1, the trace was truncated, and commands directly after `fork`
failed.

**Cause.** The signal handler ignored a worker that was exiting. A commit log segment could vanish between the test for
it and `open`. The restart created the trace again. `fork` returned before the restart.

**Fix.** A signal cancels the restart, a vanished segment reads as empty, the restart appends to the trace, and `fork`
waits for the workers to rejoin.

**Tests.** `test_sigterm_during_a_switch_ends_the_worker`, `test_switch_keeps_the_lock_and_the_trace`,
`test_commands_directly_after_a_fork_reach_every_worker`.
