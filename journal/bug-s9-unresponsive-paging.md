# S9: The paging rule is silent while no worker answers

**Found by** an independent model's test.

**How it showed.** With all workers frozen, `/metrics` of `launch` had no `farpipe_tokens_per_second`.

**Cause.** A status from the disk has no step time, so the rate was null.

**Fix.** The rate is 0 in the phases `unresponsive` and `not_running`.

**Test.** `test_goodput_is_zero_while_no_worker_answers`.
