# T18: A fork to AdamW keeps the run's bias correction

**Found by** an independent model's test.

**How it showed.** With `beta2 = 0.999`, the first update was 2.52 times the rate, and the loss rose from 1.588 to 1.850.

**Cause.** The correction used the run's step, although the moments had been reset. The fork also inherited int8, the default of Muon only.

**Fix.** `fork_moment_reset_step` starts the count for the layers' matrices, and the fork selects bf16 unless a precision is given. Stored forks lack that line, and continue as they began.

**Test.** `test_fork_to_adamw_corrects_the_bias_of_its_new_moments`.
