# M520: a mirror that cannot be read gave status 0

**Found by** an independent model's test, as a lead.

**How it showed.** Every read of the final step, or of a snapshot, failed with `EIO` in one site. All workers exited with 0, and named that site as a holder.
The same fault on an abandoned pin kept the run in `mirroring`, and `status` named no cause.

**Cause.** A file counted as verified once its bytes had been hashed on their way to the disk.

**Fix.** A written file is still a commit's receipt, but it is a mirror only after it has been read back (`StoredCheckpoint::is_unread`). That covers the final step, snapshots, origins
and pins, abandoned ones too. A failed read-back is a disk error, so the next copy goes to another disk. If there is none, the run waits and names the worker, as for a full disk.

|option|why not|
|---|---|
|Read back every checkpoint|It doubles the disk traffic of each commit, and a commit can be recomputed|
|Read everything at the end|The exit would wait for all retained steps, and a holder whose log lags would be counted before its read|

**Cost.** One read of each snapshot and pin on each holder, in the background.

**Limit.** Damage after the read-back is found by the next read, disk error or restart.

**Tests.** `test_unreadable_mirrors.py`.
