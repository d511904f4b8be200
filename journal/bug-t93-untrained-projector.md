# T93: A run from a subspace export gets an untrained projector

**Found by** an independent model's test.

**How it showed.** A run compressed a boundary after the export's last projector. Its loss rose from 2.84 to 4.89, and was 3.95 after 1,000 steps. There was no notice.

**Cause.** `CheckSubspacesAreKept` compared only the boundaries up to that projector.

**Fix.** A subspace at a later boundary is refused, unless that boundary's own `rank` asks for it. Stored runs are not checked.

**Tests.** `test_added_boundary_keeps_the_loss_or_is_reported`, `test_both_remedies_for_an_added_boundary_start_the_run`.
