# M406: the systemd unit counts status 5 as a success

**Found by.** A model's review of release 074dfce0.

**Cause.** `SuccessExitStatus` had 5, to prevent a restart. So `systemctl` showed an unmirrored end like one after which a site may be released.

**Fix.** `RestartPreventExitStatus` has it instead, and the unit is `failed`. The test reads the unit's file; systemd itself was not run.

**Test.** `test_systemd_unit_fails_and_stays_down_after_an_unmirrored_end`.
