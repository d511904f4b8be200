# M29: A removal on another worker ends the pins of a repeated change

**Found by** an independent model's test.

**How it showed.** Pins were removed through a stopped worker that held none of the steps. The same change of `[checkpoint]` then announced pins, and the steps were deleted.

**Cause.** The fix of M11 avoided only the tags whose removal was in the worker's own directory.

**Fix.** A change never reuses a tag that the directory knows, removed or not. A crash during the change can leave two pins of a step, and `pin --remove` ends both.

**Test.** `RetentionFilesTest.ALateRemovalDoesNotEndThePinsOfARepeatedChange`, `test_a_removal_on_another_worker_does_not_end_the_pins_of_a_repeated_change`.
