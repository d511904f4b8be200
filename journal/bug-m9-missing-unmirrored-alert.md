# M9: `history_unmirrored` is missing

**Found by** an independent model's test.

**How it showed.** There was no alert without a copy target, before a leader's reply, or just after a retirement.

**Cause.** No target, no reply and an old reply all counted as mirrored.

**Fix.** A reply carries a checksum of the members, their disks' condition and the pins. A missing reply or another checksum raises the alert, and so does a worker that is opening its disk or whose session has just closed. The cost is a brief warning after each change of members.

**Test.** `RandomMirrorTest`, `test_retirement_check_covers_snapshots_and_abandoned_pins`.
