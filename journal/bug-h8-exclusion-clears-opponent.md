# H8: An exclusion clears an opponent that may be faulty too

**Found by** an independent model's test.

**How it showed.** Two faulty workers disagreed. One excluded itself, and the other committed alone.

**Cause.** A suspect whose opponents were excluded was no longer one.

**Fix.** As [bugs.md](bugs.md#promises-that-conflict) decides: it stays a suspect until an audit, while another reachable machine hosts the stage or has the data and the memory for it.
Otherwise it goes on, because promise 4 wants progress and the exclusion explains the dispute.

**Test.** `DisputeTest.TheOpponentOfAnExcludedWorkerNeedsAnAuditWhileAnotherMachineCanGiveOne`.
