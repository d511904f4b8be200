# S10: `status` of a directory hid a wrong secret

Found by an independent model's test.

**Symptom.** It reported a training run as `not_running`, with exit status 0.

**Cause.** With several workers, a refused secret counted as no answer, and `status` then read the disk.

**Fix.** If no worker answers and one has refused the secret, the command fails with that error.

**Tests.** `test_status_of_a_directory_fails_with_a_wrong_secret`.
