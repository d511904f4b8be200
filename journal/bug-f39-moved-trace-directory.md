# F39: a fork ended every worker whose trace directory had moved

Found by an independent model's test.

**Symptom.** `fork` exited 0, and the workers exited 1.

**Cause.** The restarted process opens `--trace` again, and a failure was fatal as at a first start.

**Fix.** After a switch, the worker says that the trace has ended, and trains on.

**Tests.** `test_switch_continues_without_the_directory_of_the_trace`.
