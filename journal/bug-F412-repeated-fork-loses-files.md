# F412: a repeated fork returned to one file of three

**Found by** an independent model's tests of 074dfce0, by repeating a fork to `web/*.bin` from a machine without those files.

**Cause.** If the client could not open the data, it took the digest of the first run with the same patterns.

**Fix.** That guess is deleted, and the workers match the patterns. A client with an outdated copy of the files had the same effect, so the workers also match them whenever a fork would drop a file,
and a difference is refused. See [the design](bug-F410-fork-data-from-the-record.md).

**Test.** `test_a_repeated_fork_from_another_machine_keeps_the_added_files`.

An independent model then showed that a client with exactly the run's files added none of the workers' new ones, and reported success (F505). The workers now match the patterns in that case too.
A client with only some of the new files still added only those. So the workers now match the patterns in every fork that names data, and a file that the client lacks refuses it
(`test_a_fork_from_a_machine_with_only_some_new_files_is_refused`). Each worker with the files therefore reads the new ones once more.
A worker that only lacks some of the client's files is left to the fork's check, as before.
