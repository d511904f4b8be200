# F31: a repeated pin had no effect

Found by a model's review.

**Symptom.** On a stopped cluster, `pin A --remove` and then `pin B --step 30` printed "pinned", and the restart deleted
the step.

**Cause.** `pin` added no entry for a step that the given directory had as pinned, so A's removal ended the only one.

**Fix.** Every request adds an entry with a new tag, which costs one empty file per worker.

**Tests.** `test_repeated_pin_outlasts_a_removal_in_another_directory`.
