# L580: The loss notice ignores the momentum, and forgets trained weights

**Found by** a model's review.

**How it showed.** A run with `optimizer.momentum = 0.99` delayed half of its microbatches by default, without a notice. So did a run from trained weights that set the delay itself.
Neither was ever measured. A resumed AdamW run from trained weights printed the estimate of a short run from scratch, which its first start did not.

**Cause.** `IsPartialDelayMeasured` looked only at the optimizer, its rate and the delayed share. The estimate read `starting_point`, which only a new run has.

**Fix.** The predicate also needs the default momentum and random weights. The estimate takes trained weights from the stored digest too.

**Cost.** A new run with another momentum is synchronous, and so about 8% slower on a cluster, unless it sets the delay. Stored runs keep theirs.

**Not changed.** Forks use the old conditions, now `SuitsPartialDelay`. With the new ones, a fork to AdamW of a run with another momentum would have kept its delay,
and a repeated `fork` command would have derived another definition. A fork that changes the momentum keeps the delay, and prints the notice.

**Tests.** `LossEstimateTest.DoesNotCoverADelayWithTrainedWeightsOrAnotherMomentum`, `LossEstimateTest.IsTheSameAfterARunFromTrainedWeightsHasResumed` and `DefaultDelayTest`.
