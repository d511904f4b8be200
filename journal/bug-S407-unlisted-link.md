# S407: `plan` took an unlisted link for unlimited

**Found by** an independent model's tests of 074dfce0, with a misspelled site.

**Cause.** The simulator joins two sites without a link as it joins one site, and `plan` passed it the links as given.

**Fix.** Such a pair gets the rate and the latency of its fastest path through the listed links, with a note. A proposal listed that link at first, which was [S590](bug-S590-inferred-links-in-a-proposal.md). Sites that no path joins are an error that names them.
Without any links, `plan` says that it assumes a LAN. Refusing every incomplete list was rejected: a chain of sites is a reasonable description.

**Tests.** `test_plan_names_a_site_that_no_link_reaches` and `test_plan_gives_an_unlisted_link_the_rate_of_its_path`.

**Open.** The underestimate of the 1.3B job's step is S290. It needs a prediction and a run on the same machines.
