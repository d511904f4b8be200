# S505: a rolling change of `commit_every` pinned incomplete steps

**Found by** an independent model's test of the fix of M413.

**How it showed.** A change from 10 to 1 ended a mirrored run with status 5 in 2 of 4 runs: "Step 143 is not mirrored". The workers had pinned 30 to 34 steps up to step 171.

**Cause.** The pins for an earlier rule covered every stored step within its `keep_last`, which spans 200 steps at an interval of 10. That included the steps that were saved only for the new rule.
Those expire 20 steps later, so another stage had deleted the oldest before its pin arrived.

**Fix.** A step that the earlier rule would not have saved, and that another rule in force does, gets no pin (`IsSavedOnlyForOtherRule`). The commit of a stop is of no rule, and still gets one.

**Test.** `test_steps_of_the_new_interval_are_not_pinned`. The simulator's checker assumes one commit interval.
