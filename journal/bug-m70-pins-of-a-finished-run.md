# M70: Pins of a finished run

**Found by** an independent model's test.

**How it showed.** Restarted workers of a finished run exit 0 before new pins are mirrored, if that takes over 5 s.

**Cause.** `AreMarkersSufficient` accepts markers that predate the pins.

**Fix.** The leaders' verdict on the final sites now lists the pins that it covers, and so does the marker. A worker with another active pin does not finish while all stages and a second site are reachable. Otherwise its last line names the step. This also covers a pin that arrives after the verdict, while the workers linger.

Cost: `EndRecord` and the `finished` marker have a further field.

**Test.** `test_restart_of_a_finished_run_mirrors_new_pins`, `test_finished_workers_report_and_then_mirror_a_new_pin`.
