# T26: `evaluate` accepts replaced validation files

**Found by** a model's review.

**How it showed.** It printed another loss than the commit's `validation_loss`, for the same paths.

**Cause.** It never compared the data's digest with the run's.

**Fix.** It does, with the training sources' digests from `data_sources/`. A directory of 0.2.0 or earlier has none, so it needs the training files, or `--data`.

**Test.** `test_evaluate_refuses_replaced_validation_data`.
