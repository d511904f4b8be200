# A617: a majority of replicas with stalls lost all its work

**Found by** an independent model's test of the fix of A417, which caused it.

**How it showed.** Five of seven replicas were suspended for 0.4 s of each 1.2 s. Two computed everything, at 0.36 to 0.44 of the healthy goodput; before that fix it was 0.54 to 0.77.

**Fix.** Stalls alone take a replica's work only while at most half of its stage's replicas have them.

**Limit.** In a site where most workers are healthy, they still take it, as a slow network does.

**Test.** `IntermittentStragglerTest.AMajorityWithStallsKeepsItsMicrobatches`.
