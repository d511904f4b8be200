# H101: One machine's NaN in a projector update stalls the run, and then ends it

**Found by** an independent model's test.

**How it showed.** Four machines ran two stages, and one replica of stage 0 computed NaN in every update. Nothing committed for 80 s with
the default settings, and no guest was added. With a short `runtime.replay_delay_ms`, the sixth repetition ended the run: "no majority shows who is wrong".
The same fault in the last stage, which has no projector, excludes its worker within seconds. With three replicas the run continues.

**Cause.** The NaN reaches the new projector first, so `CodecVersion` throws `RefusalError` instead of `NonFiniteError`. `JobRunner` records a
refused input, and `RefusalMonitor::CheckRefusals` only repeats the work. There is no failed update and no suspect, so the fix of
[H90](bug-h90-non-finite-update-ends-run.md) adds no auditor, while the healthy replica waits for its audit. The faulty worker retries without a delay.

**Fix.** `CreateVersion` throws `NonFiniteError` if it cannot decode the version that it has just encoded, so the update counts as failed.

**Test.** `test_non_finite_update_of_any_stage_excludes_its_worker`.
