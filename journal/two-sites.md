# A stage without a home worker stays in two sites

## The problem

The [independent check](independent-check-0.3.md) twice found all copies of a stage in one site. No worker had that stage as its home, and six
unassigned workers in three sites had the memory for it.

The cause was one line of `DivideStagesAmongSites`. A stage was "free", and so spread over two sites, unless a worker with a home stage *hosted* it. Such a
worker also takes stages as a guest when that shortens the step, which the kills and pauses of that check caused. The first guest made the stage its site's own, and the
other sites dropped it. The guest then stayed, as the stage's only reason to be anywhere.

A second way needed no guest. The greedy division could give stage 0's second turn to a site without the data, while a site with the data was full of other stages.

## Options

| option | result |
| --- | --- |
| Ignore guests altogether | Spends scarce memory on a stage that a guest already hosts, while another has no host. Not built |
| Count a guest's site as one of the two, before the division | The division would change whenever a guest comes or goes, and move states across the links. Not built |
| **Divide by who is present, then repair by augmenting paths** | Chosen. Guests count only in the repair, which changes nothing while memory suffices |
| Also give a second site to stages that have a home worker | One unassigned worker that joins a site would fetch every other site's stages, and their sums would cross the links. `--stage` is the user's way to forbid that. Not built |

The coordinator calls this function in every round, so the property does not depend on the faults before. A replica leaves only after its
successor is current, as before.

## Tests

`SiteStagesTest` compares the solver with an exhaustive search, on 3,000 random clusters from random hostings and under changing speeds. Wherever two sites are possible, one
call must give them. The old code failed at the eighth seed. `UnassignedWorkersTest` has the check's cluster, in which one home worker becomes fast and takes the stage as a guest.
