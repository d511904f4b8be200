# F43: An unreadable report blocks the switch to a fork

**Found by** an independent model's test.

**How it showed.** With an I/O error in a TensorBoard file or `commits.jsonl`, a worker never opened its store after a fork, and `train --fork-at` exited 1.

**Cause.** The switch copies the shared part of these files, and failed with the read.

**Fix.** It skips the file, which stays in `parents/`. The commit log restores `commits.jsonl`. The fork's curves lack the points of an unreadable TensorBoard file.

**Test.** `test_an_unreadable_file_does_not_block_the_use_of_another_step`.
