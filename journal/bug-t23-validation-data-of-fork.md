# T23: `evaluate --step` uses a later fork's validation data

**Found by** an independent model's test.

**How it showed.** It printed 6.319 for a commit whose `validation_loss` is 6.249.

**Cause.** It read the configuration of the last invocation.

**Fix.** It reads that of the run that computed the step.

**Test.** `test_evaluate_uses_the_validation_data_of_its_step`.
