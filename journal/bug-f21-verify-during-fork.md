# F21: `verify` reported a violation during a live fork

Found by an independent model's test.

**Symptom.** After a rollback, it said that `commits.jsonl` reports a step beyond the commit logs.

**Cause.** It compared the output directory's report of one run with the workers' logs of another, and read directories
while they switched.

**Fix.** It reads how far each directory has switched before and after the verification, and starts over if that has
changed. It skips the directories that are in another run or in the middle of a switch, and waits for up to 30 s if that
leaves none. A fork during a verification costs a repetition.

**A twin,** from a model's review. An unrelated directory with fewer forks was skipped as if it had missed one, and `verify` exited
with 0. It now compares the IDs of the runs, which `test_verify_skips_only_directories_of_the_same_run` checks.

**Tests.** `test_verify_accepts_an_output_directory_that_switches_after_its_workers`.
