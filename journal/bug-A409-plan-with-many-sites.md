# A409: `plan` took exponential time in the sites

Found by an independent model's test: no result in 180 s for 40 sites of two machines.

**Cause.** `EvaluateSiteOrder` rounds each site's share of the stages both ways, which gives 77 million assignments of 8 stages to 40 sites, for each of 24 orders.

**Fix.** At most 256 assignments are evaluated per order. Up to six sites have at most 243, so their proposals are unchanged.
Returning once the search budget is spent would not suffice, because candidates that the lower bound rejects spend none.

**Cost.** With more sites, the enumeration tries only some of the assignments. The local search that follows is unchanged.

## The order of standby sites

For 80 machines in 40 sites, `plan` still took 391 s of CPU time on loaded cores. The guess had been that simulating 80 workers simply costs that much. A profile showed
four fifths of it in `FindMaxExchangeSeconds`, which searched all exchanges for each pair of sites, for each comparison of two sites: the fifth power of the sites. A real coordinator runs the same code in its event loop.

`ExchangeMatrix` now indexes them once, which leaves the third power, in additions. The search for a detour also rejects a fast link or a busy site before it looks up the other links.
That `plan` now takes 61 s on the same cores, and prints the same proposal. Most of the rest is the two simulations.

**Tests.** `PlacementSearchTest.EndsWithManySites` and `StandbyChoicesTest.OrdersHundredsOfSitesByTheirExchanges`.
