# M10: A pin that a rollback abandoned is not mirrored again

**Found by** an independent model's test.

**How it showed.** Replacing the machines lost it without an alert.

**Cause.** The leaders know only the current run's states.

**Fix.** Each worker publishes the files that it has in `pinned/`, and `FileReplicator` copies them by the same rule. Two mistakes came first: the received file was refused because its temporary name did not match its header, and a worker listed its files before it had read its pins, which hid them for 5 s after a fork. Such a file is verified when it is copied, but not while it rests.

**Test.** `test_retirement_check_covers_snapshots_and_abandoned_pins`.
