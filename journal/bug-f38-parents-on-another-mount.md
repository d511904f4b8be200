# F38: a fork stalled the run if `parents/` was on another mount

Found by an independent model's test.

**Symptom.** `fork` exited 0, and every worker's switch then failed with `EXDEV`.

**Cause.** The switch renames reports into `parents/`, and the check of a fork did not test that.

**Fix.** The check refuses a `parents/` that is not a writable directory on the state directory's mount. Copying instead
would duplicate every checkpoint during the switch.

**Tests.** `test_fork_is_refused_if_parents_is_on_another_mount`.
