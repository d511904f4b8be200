# S510: `launch` exited with 0 when its workers ended with 5

**Found by** a model's review.

**Cause.** The launcher treated the statuses 0, 3 and 5 alike, and left the workers' last lines in their logs.

**Fix.** It prints such a line as a warning, and exits with 5. A worker that restarts while the others exit ends with 5 although all copies exist, so if another worker ended with 0, the directories decide.

With `--faults`, it prints the warning and exits with 0. The first version returned 5 there too, and eight fault scenarios failed, each with a true warning: their schedules pause or remove the only holders of an early snapshot.
Such a run has done what was asked, and whether a snapshot was mirrored before the fault depends on timing, so a script could rely on neither status.

**Cost.** A script that finishes a `launch` without its second site, and without a schedule, must accept status 5.

**Test.** `test_launch_reports_that_a_site_lacks_the_final_step`.
