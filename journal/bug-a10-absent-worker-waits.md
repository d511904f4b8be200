# A10: A worker that was away at the end waits without limit

**Found by** an independent model's test.

**How it showed.** It never exited after the others had finished.

**Cause.** Once all others have exited, the end of the run looks like an outage.

**Fix.** None is possible: a timeout would end workers during an outage. The worker keeps waiting, and says why and what to do.

**Test.** `MirrorTest.BothSidesSayWhyASiteThatIsAwayLacksTheFinalStep`.
