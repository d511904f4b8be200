# F13: `stop` reported success while the run continued

Found by an independent model's test.

**Symptom.** It did so through a starting worker, directly after or during a fork, and for a site that had just been cut
off.

**Cause.** Every exit or restart answered the request, and the client trusted the list of workers from before it.

**Fix.** A stopping worker refuses a fork, and a restart answers with an error. `stop` fails if no worker that answers
has joined a run. The reply follows the end of the sessions, and names the neighbours that did not announce their exit. The
client then asks each other worker, stops those that answer, and names those that time out. Limit: a worker is not named
if it was just cut off, had no session with the contact, and the client's connection to it fails at once.

**Tests.** `test_stop_fails_if_it_reaches_no_run`, `test_stop_names_a_worker_that_was_still_listed_as_reachable`,
`test_commands_directly_after_a_fork_reach_every_worker`.

**A first attempt** let each stopping worker refuse the fork by itself, and took a closed session for a confirmation. A
worker that the request had not reached yet then switched, which closes its sessions too. Now one stopping worker fails
the whole fork before any has switched, and a stop waits for up to 8 s for a fork that has passed that check.
`test_fork_during_a_stop_changes_nothing` tests it.
