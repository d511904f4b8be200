# A409: `plan` took exponential time in the sites

Found by an independent model's test: no result in 180 s for 40 sites of two machines.

**Cause.** `EvaluateSiteOrder` rounds each site's share of the stages both ways, which gives 77 million assignments of 8 stages to 40 sites, for each of 24 orders.

**Fix.** At most 256 assignments are evaluated per order. Up to six sites have at most 243, so their proposals are unchanged.
Returning once the search budget is spent would not suffice, because candidates that the lower bound rejects spend none.

**Cost.** With more sites, the enumeration tries only some of the assignments. The local search that follows is unchanged.

**Limit.** For 80 machines in 40 sites, `plan` now ends after 133 s of CPU time: about 35 s in the search, and the rest in the simulation.
The script that found the bug allows 180 s, and still exceeded that on overloaded cores.

**Test.** `PlacementSearchTest.EndsWithManySites`.
