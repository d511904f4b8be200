# A60: closing the controlling terminal ended the process

**Found by** an independent model's test.

**Cause.** `SIGHUP` had its default action.

**Fix.** `train`, `launch` and `worker` ignore it. Cost: a run whose terminal has closed must be ended with `farpipe stop` or `SIGTERM`.

**Test.** `test_run_continues_after_its_terminal_closes`.
