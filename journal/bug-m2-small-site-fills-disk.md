# M2: A small site's worker fills its disk

**Found by** an independent model's test.

**How it showed.** A site's only worker stored the snapshots of 8 stages on a disk that was checked for 3.

**Cause.** It was the only target for every mirror, and the disk check did not know that.

**Fix.** The check adds the final step and the origins of all other stages. A worker takes snapshots only of as many stages as its disk has room for. The run finishes without the others, and its last line names their steps.

**Test.** `MirrorTest.ASmallSiteTakesTheFinalStepOfEveryStageButNotEverySnapshot`.
