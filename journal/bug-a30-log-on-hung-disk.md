# A30: New workers waited for commit records on a hung disk

**Found by** the simulator, seed 1162.

**Cause.** A worker keeps only the records after its log's last gap in memory. The only survivor had a damaged first record, and
then its disk hung. It did not answer requests for that record, so two new workers never learned the later ones.

**Fix.** A request for a gap is answered from memory, and records that fill a gap stay in memory. The commit event after a gap
says so, because `verify` otherwise reports the gap as a violation.

A worker already kept the state digests of all older steps in memory. `CommitArchive` now keeps their other fields too, so a
worker whose disk hangs or fails assembles any record that it has read or logged. Cost: 32 bytes of memory per step.

**Rejected.** Skipping any records that nobody had sent for 10 s left gaps after transient disk faults (seeds 1347 and 2202).
Skipping them only after their disk had hung for two minutes broke the simulator's invariant too ("the commit log of a lacks
step 1"), with a wiped worker whose only peer's disk hung at step 2,100.

**Test.** `simulate --seed 1162`, `test_new_worker_gets_the_records_of_a_hung_disk`.
