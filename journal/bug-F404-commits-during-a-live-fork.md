# F404: A live fork abandons steps without naming them

**Found by** an independent model's test on 498 machines.

**How it showed.** A fork at the last commit abandoned the steps that committed while the command ran, and named none. A live rollback listed steps as pinnable that were deleted already.

**Cause.** The command listed the abandoned steps once, before it took its lease, and only with `--fork-at`. The run went on committing, and its retention went on deleting.

**Fix.** A rollback lists under its lease, and keeps the listed steps leased until the switch. After the switch, the command asks every worker for the end of the abandoned run's log, and names the commits that it has missed. Those are [kept](unlisted-abandoned-steps.md) until the fork has passed them.

**Cost.** Up to three more rounds of queries. The fork still computes those steps again.

**Test.** `test_live_fork_names_what_it_abandons_and_lists_only_what_can_be_pinned`.
