# F11: removing `parents/` after an interrupted rollback lost data

Found by an independent model's test.

**Symptom.** Pinned steps or the commit log were lost.

**Cause.** In the middle of a switch, only `parents/` had them.

**Fix.** The switch first links what it needs into `switch/N/`, and removes that at its end. It costs another copy of
the commit log for that time.

**Tests.** `test_interrupted_rollback_does_not_depend_on_parents`.
