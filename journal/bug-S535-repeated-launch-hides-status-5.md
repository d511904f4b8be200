# S535: the same `launch` again turned status 5 into 0

**Found by** an independent model's tests of 143c00ee.

**Cause.** A finished run counted as mirrored if `cluster.workers` had one site, although its workers had met a second one.

**Fix.** The launcher then reads the stored rosters, and adds the directories of the other sites' workers to the check. If a copy is missing, it starts the workers, which give the verdict.
A run that both sites have finished is still "already finished" without one of them.

**Limit.** With `--faults`, whose status is 0 anyway, and with an unreadable roster, it checks only the configured sites. The rosters stand in for the workers' own list of sites, which has no public reader.

**Cost.** The repeated command waits 15 s for the absent site, as the first one did.

**Test.** `test_repeated_launch_reports_that_a_site_lacks_the_final_step`.
