# M42: A read error during a rollback leaves a pin without its record

**Found by** a model's review.

**How it showed.** After I/O errors in the log during a switch, and the removal of `parents/`, an abandoned pin was "not retained".

**Cause.** An unreadable segment is linked only if all of it is to be copied. The copy for `pinned/N` ended at the last pin, so that segment was written empty.

**Fix.** If the last pin's record cannot be read, the copy extends one segment further. An unreadable segment never replaces an earlier copy.

A first attempt always extended the copy. That broke `evaluate pinned/N` without `--step`, which takes the log's last step.

**Test.** `test_an_abandoned_pin_keeps_a_record_that_is_unreadable_during_the_switch`.
