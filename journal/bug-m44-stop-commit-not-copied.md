# M44: A stop's commit is not copied again

**Found by** a model's review.

**How it showed.** After a stop within a commit interval and the loss of a holder, the last commit stayed on one disk until the next.

**Cause.** Only checkpoint steps were copied and saved.

**Fix.** The last commit is, whatever its number.

**Test.** `test_commit_of_a_stop_is_copied_again`.
