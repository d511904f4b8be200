# M404: a holder that lacks an abandoned pin's commit never mirrors it

**Found by.** An independent model's tests of release 074dfce0. It breaks P13, P39 and P352.

**How it showed.** A site saved a step, and switched to a rollback before it logged the commit. The step was pinned, and the run ended with 0 and that stage in one site.

**Cause.** A worker lists a state only with its commit, and only the targets of mirrors fetched the abandoned log.

**Fix.** A worker that has a checkpoint of a pin without its commit says so in `SharedFileList::pending_pins`, and fetches the log. The end waits for that,
and gives status 5 if nobody has the log ([M403](bug-m403-end-ignores-abandoned-pins.md)).

**Test.** `test_holder_without_the_commit_of_an_abandoned_pin_mirrors_it`.
