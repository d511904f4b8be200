# F13: `stop` reported success while the run continued

Found by an independent model's test.

**Symptom.** It did so through a starting worker, directly after or during a fork, and for a site that had just been cut
off.

**Cause.** Every exit or restart answered the request, and the client trusted the list of workers from before it.

**Fix.** A stopping worker refuses a fork, and a restart answers with an error. `stop` fails if no worker that answers
has joined a run. The reply follows the end of the sessions, and names the neighbours that did not close theirs. The
client then asks each other worker, stops those that answer, and names those that time out. Limit: a worker is not named
if it was just cut off, had no session with the contact, and the client's connection to it fails at once.

**Tests.** `test_stop_fails_if_it_reaches_no_run`, `test_stop_names_a_worker_that_was_still_listed_as_reachable`,
`test_commands_directly_after_a_fork_reach_every_worker`.

**Open.** If a fork arrives while `stop` saves, `stop` can still exit 0 while another worker runs on. The cause is unknown.
