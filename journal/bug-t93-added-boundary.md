# T93: A run from a subspace export gets an untrained projector

**Found by** an independent model's test.

**How it showed.** A run starts from a subspace export with the default `[compression]`. If the export's last boundary was uncompressed, or the run has one more stage, the validation loss of the unchanged weights rises from 2.84 to 4.89, and is still 3.95 after 1,000 steps. There is no notice. A fork refuses the same change, and so does a start whose uncompressed boundary is not the last.

**Cause.** `StartingPoint::ranks` ends at the export's last projector, and `CheckSubspacesAreKept` checks only those boundaries. A later one gets a random projector and anchors. `has_projectors` also turns off the calibration and makes `EstimateLossGapPercent` treat the run as measured.

**Fix.** None.

**Test.** `test_added_boundary_keeps_the_loss_or_is_reported`, which is expected to fail.
