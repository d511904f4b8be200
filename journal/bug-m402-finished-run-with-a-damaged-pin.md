# M402: restarted workers exit with 0 while they fetch a damaged pin

**Found by.** An independent model's tests of release 074dfce0. It breaks P13, P14 and P320.

**How it showed.** Restarted workers moved a damaged pin to `lost/`, and exited with 0 after 5 s, during the transfer. `launch` printed "already finished".

**Cause.** Only the loss of the final step voided a marker. `launch` verified the final step, and read only the headers of the others. The files of
abandoned pins counted before they had been read, and even after a read had failed.

**Fix.** Every restart waits for [the leaders' check](bug-m400-remembered-result-of-the-end.md). A worker publishes which abandoned pins it has not verified, and
withdraws a file whose read fails; the end, `status` and a drain count neither. `launch` verifies every step of `ListRetainedSteps`. `status` of its output
directory uses the same `StoredMirror`, and no longer says `finished` if a site lacks a copy.

**Tests.** `FinishEvidenceTest.RestartRestoresADamagedSnapshot`, `test_end_waits_for_the_verification_of_an_abandoned_pin`,
`test_finished_launch_restores_a_damaged_pin`, `test_status_of_a_launch_with_an_emptied_site_is_not_finished`.

**Cost.** `launch` on a finished run reads every retained checkpoint.
