# S402: the last workers to exit call a mirrored snapshot unmirrored

**Found by.** An independent model's tests of release 074dfce0. It breaks P72 and P324.

**How it showed.** Workers that had joined after a snapshot exited with 5 and named it, once its holders had exited with 0.

**Cause.** Leaders kept adding to the unmirrored steps after the end.

**Fix.** A worker keeps [its check](bug-m400-remembered-result-of-the-end.md) for as long as it is current, and leaders make no other meanwhile. A check that finds
a step missing also needs 2 s without a change of the members, so that a late report raises no false alarm.

**Test.** `FinishEvidenceTest.WorkersThatExitLastKeepTheResultOfTheCheck`.
