# H9: A wrong validation loss committed

**Found by** an independent model's test.

**How it showed.** A worker whose validation passes rounded wrongly changed the records' validation loss. The states were right.

**Cause.** Audits sampled only training microbatches.

**Options.** One sample per replica adds little, because the training audit already covers the same forward pass, and it misses a fault that begins after the sample.
A second route through all stages does not show who is wrong. Neither was built.

**Fix.** In every stage, a second machine computes each group of validation microbatches at the same time as its sender. A replica reports the sums of the digests of a group's inputs
and outputs, and these are votes like those on a training sample: the same quorum, tie-break and exclusion apply. Each receipt carries its stage's sums, and the commit requires that
one stage's outputs are the next one's inputs. That covers a sender that dies before it reports, with no provenance in the messages. Every validation step is audited unless
`audit_every` is 0, because the two intervals may never coincide. A suspect of a validation step is not cleared before that step's validation has been repeated.

**Cost.** A stage with two machines computes and receives each validation microbatch twice. On `fenmark` that is 64 more forward passes per stage in 100 steps; the time was not measured.
A sender keeps up to 16 MiB of its outputs, and at least 64, and recomputes them for a receiver that lags further.

**Tests.** `test_wrong_validation_pass_changes_no_commit`, `CommitRuleTest.RequiresTwoMachinesForEveryValidationGroup`, `CommitRuleTest.CommitsOnlyTheValidationMessagesThatWereAudited`.
