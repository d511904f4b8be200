# M97: `verify` reports a false violation on a run in progress

**Found by** an independent model's test.

**How it showed.** On a healthy `train`, `verify` exited 1 with "promise 1: no given directory holds stage 1 of the last commit". With
`keep_last = 1` and no fault, 3 of 294 calls did. With the default, 4 of 58 did under `throttle --speed 0.1`, and every call with slow reads.

**Cause.** `CheckLastCommit` lists the checkpoint files once, and then reads their headers. A listed file that has expired meanwhile is
skipped, and its successor is not in the list, so the stage counts as neither held nor advanced.

**Fix.** After the listing, the verifier looks at the commit logs again. If one has advanced, the deletion was permitted, and the stage is not
reported. The events still show a deletion that came too early.

**Test.** `test_verify_with_slow_reads_accepts_a_running_trainer`.
