# M34: A record that is damaged under a running worker blocks a new one

**Found by** an independent model's test.

**How it showed.** After step 2,048, one flipped bit in record 20 and a replaced peer stalled the run.

**Cause.** A worker knew only the gaps that it found at its start, and answered requests for other damaged records with an empty update.

**Fix.** An empty read makes `LogRepairer` find the gap's end and record a warning. Later replies skip the gap, and peers are asked for it. The error may be transient, so each pass also reads the gaps again.

**Test.** `test_a_new_worker_joins_although_an_old_record_was_damaged_while_in_use`.
