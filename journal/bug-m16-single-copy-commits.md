# M16: Commits rest on one machine while a second has a full disk

**Found by** an independent model's test.

**How it showed.** The run went on and finished without an error.

**Cause.** P7 asks for a second copy, and B4 for progress. Both cannot hold.

**Fix.** The run keeps committing, as if that machine were down, because those steps can be recomputed. `status` raises the error `single_copy`, and the run does not finish.

**Test.** `test_commit_on_one_machine_is_an_error`.
