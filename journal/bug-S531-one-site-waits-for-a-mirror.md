# S531: a run with one site stays in `mirroring` while a disk fails

**Found by** an independent model's test of the fix of M520.

**How it showed.** One of two workers could not read back a snapshot that the other had. The finished run said that it "is being mirrored to a second site", although it had one site, and did not exit.

**Cause.** A failed read-back is a disk error, and the end of a run waits while the only machine that could take a second copy has one.

**Decision.** The wait stays, as M16 decides for commits: status 0 would say that the snapshot survives a machine's loss. `status` names the worker and its error, and the run finishes once the disk works
or that worker is stopped. The text no longer speaks of a second site, and the manual lists the case.

**Test.** `test_run_in_one_site_waits_for_a_machine_that_cannot_read_a_snapshot`.
