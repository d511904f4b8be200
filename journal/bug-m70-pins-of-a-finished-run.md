# M70: Pins of a finished run

**Found by** an independent model's test.

**How it showed.** Restarted workers of a finished run exit 0 before new pins are mirrored, if that takes over 5 s.

**Cause.** `AreMarkersSufficient` accepts markers that predate the pins.

**Fix.** Not attempted.

**Test.** `test_restart_of_a_finished_run_mirrors_new_pins`, which is expected to fail.
