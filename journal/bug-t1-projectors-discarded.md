# T1: A run from a subspace export discards its projectors

**Found by** an independent model's test.

**How it showed.** With another batch size or ratio, the loss of unchanged weights rose from 1.81 to between 2.17 and 5.10.

**Cause.** The new run derived its ranks and its method from its own settings, and replaced each tensor of another size by a fresh one.

**Fix.** The run takes the export's ranks, as a fork takes its parent's, and is refused if a setting would discard a projector or an anchor table. `initial_ranks` is stored only if the settings give other ranks, so the runs that were right keep their IDs.

**Test.** `test_trained_subspaces_keep_their_ranks`, `test_settings_that_discard_trained_tensors_are_refused`.
