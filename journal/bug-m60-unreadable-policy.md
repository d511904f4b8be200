# M60: An unreadable `retention` file costs the newest snapshot

**Found by** an independent model's test.

**How it showed.** After a fork at step 32 that changed `snapshot_every` during read errors, steps 5 to 25 were pinned, and step 30 was deleted.

**Cause.** Without the previous policy, the last `keep_last` stored steps were assumed not to be snapshots.

**Fix.** If the file is damaged or unreadable, every stored step is pinned. In a directory of 0.1.0, which has no such file, only the log's last `keep_last` steps are exempt. Cost: up to `keep_last` needless pins.

**Test.** `test_change_of_settings_pins_snapshots_after_a_read_error`.
