# F401: Workers that have not joined their run skip the majority check

**Found by** an independent model's test.

**How it showed.** Two of six workers had missed a fork, and waited because `run.toml` had been edited. `fork --fork-at` through them succeeded without `--force`, and the cluster then trained two runs.

**Cause.** The command took the known workers from the contacts' status. A worker without a node lists none, so nobody was absent.

**Fix.** A worker whose node has not opened its store answers `RosterQuery` from the metadata on its disk. The command also tries the addresses in those rosters, so that one waiting worker's address still suffices if all are up. A copied directory reports no addresses, and so cannot lead the command to the original cluster. An unreadable roster is a refusal.

**Cost.** Waiting workers fork like paused ones: all of them, or with `--force`.

**Test.** `test_workers_that_have_not_joined_their_run_count_their_stored_roster`.
