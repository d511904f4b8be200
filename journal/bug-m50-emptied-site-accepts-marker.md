# M50: An emptied site accepts a marker after a restart

**Found by** an independent model's test.

**How it showed.** At its second start, a worker with an emptied directory exited 0 without one stage. Its neighbour also counted that site.

**Cause.** M3's fix took stored commits as proof of the original directory, but the first start had fetched them.

**Fix.** A worker without a marker also needs every stage of the final step. Its neighbours say that the sites are unconfirmed. Cost: a worker of a counted site that only missed the end now waits for workers of all stages too.

**Test.** `test_emptied_site_does_not_accept_a_finished_marker_after_a_restart`.
