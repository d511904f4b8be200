# F405: The advice after a divergence compares losses across data forks

**Found by** an independent model's tests.

**How it showed.** A run forked to harder data at step 100, was healthy until step 1,000, and then diverged. The printed command forked at step 100 with `--parent-data`,
and did not say that this abandons 900 steps. Following it deleted them.

**Cause.** `RetainedCommits::FindRecoveryCommit` took a commit for diverged if its loss was 10% above the lowest of all earlier retained commits, whatever data those had read.

**Fix.** The level starts again at each fork that changes what the loss measures: the data, the sequence length or a mask (`ListDataChanges`, which `loss_creep` now uses too).
It starts from the loss of that fork's first step, which the origin's weights computed. Starting from the first retained commit instead would take a fork that diverges
at once for healthy. This advice, and the one after unaudited commits, say how many steps they abandon.

**Tests.** `test_advice_keeps_a_healthy_fork_to_harder_data`, `test_advice_precedes_a_data_fork_that_diverges_at_once`.
