# M106: the replication of one pin confirms another

**Found by.** An independent model's test of the fixes of M71 and F87. It breaks P39, and release 0.3.0 has it too.

**How it showed.** Step 5 was pinned on one worker. While a second worker's slow disk had not yet created that pin's file, `pin` on that worker
printed "pinned" for a step of which no worker stored stage 1, and exited 0 without a warning. Without the delay, or without the first
pin, the command fails as documented.

**Cause.** `pins_shared` identifies a set of pins by its size. `pin` counts the files in the directory, here only its own. The worker's pending
job then writes the same count for the set that has only the other pin, with no incomplete step. `DescribeUnsharedChange` takes that for
the confirmation of the new pin, which no worker has read yet.

**Fix.** `pins_shared` also lists the entries that it refers to, and `pin` accepts it only if they include its own. A running worker of an
earlier release still writes only the count.

**Test.** `test_pin_is_not_confirmed_by_the_replication_of_another_pin`.
