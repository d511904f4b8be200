# F8: a confirmed fork ended every worker

Found by an independent model's test.

**Symptom.** The workers exited 1 if their configuration, secret or working directory had changed, if their command had
`--`, or if the fork set `int8_version = 1`.

**Cause.** The switch executes the command again, with an appended option, and that read the files again. The check did
not cover retired int8 versions.

**Fix.** The configuration's text, its base directories, the secret and the port pass through pipes. `CheckFork` refuses
a retired version.

**Tests.** `test_switch_does_not_read_its_inputs_again`, `test_fork_to_a_retired_int8_version_is_refused`.
