# M3: A site that missed the end exits without the final step

**Found by** an independent model's test.

**How it showed.** After the finished workers were restarted, the returning site exited 0 with some stages missing.

**Cause.** The `finished` marker was a flag that every neighbour took over.

**Fix.** The marker names the sites, and a record of one site does not count while another is reachable. If a worker lacks a marker and every stage has a leader, the leaders decide anew. An empty directory does not accept a marker that counts its site. Two records are never united, since nobody has seen that mirror.

**Test.** `test_site_that_missed_the_end_gets_the_final_step`, `MirrorTest.AMarkerDoesNotCountForASiteThatWasEmptied`.
