# M40: Settings are taken from a damaged `run.json`

**Found by** an independent model's test.

**How it showed.** 32 of 40 single-bit errors prevented resuming, and most made `--fork-at` train with the damaged setting.

**Cause.** In an unforked output directory, no file had the definition with a checksum.

**Fix.** `run.backup.json` has one, and takes precedence. In a directory of an earlier release, `run.json` is compared with `resolved_config.toml`. If they differ, the one that yields the stored run ID is used, and a fork is refused if neither does.

`resolved_config.toml` lacks the digest of the initial weights, so the definition in an intact checkpoint is the third candidate.

**Test.** `test_train_takes_no_setting_from_a_damaged_run_json`, `test_train_resumes_with_a_damaged_initial_weights_digest_and_no_backup`.
