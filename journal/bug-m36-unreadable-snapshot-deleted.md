# M36: A snapshot that is unreadable during a change of settings is deleted

**Found by** an independent model's test. [bug-m33-m36-policy-change-on-faulty-disk.md](bug-m33-m36-policy-change-on-faulty-disk.md) has how it showed, the cause, the fix and the test.
