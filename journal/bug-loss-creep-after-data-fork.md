# The `loss_creep` alert compares the losses of different data

**Found by** a model's review.

**How it showed.** After a fork to data with a higher loss, a healthy run warned that its loss had crept up.

**Cause.** The detector read the whole commit log, so its best level could be that of the earlier data.

**Fix.** It starts at the last fork of the current run's line that changed the data or its weights.

**Test.** `test_fork_of_the_data_resets_the_loss_creep_warning`.
