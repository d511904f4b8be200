# R500: a plain fork of an outdated directory deleted the archive's later steps

**Found by** an independent model's test of da3f1770. A run stopped at step 46 on one machine, and finished from its archive on another. `fork` on the first machine started at step 46, and the archive lost the finished model.

**Cause.** `fork` took the directory's last commit for the run's, and read the archive only afterwards.

**Fix.** Without `--fork-at`, a fork is refused if the archive has a later step of the run. A directory's fork lists the archive, and a cluster's fork takes its contacts' listings.

An independent model then repeated the loss during an outage of the archive (R509). A directory or a paused cluster that cannot read its archive now needs `--fork-at` too.

**Limit.** Workers that are training are forked without a listing, if they have none (for paused ones, see [R510](bug-R510-fork-before-the-first-listing.md)). The archive's later steps are then [unlisted](unlisted-abandoned-steps.md), and stay until the fork has passed them.

**Tests.** `test_a_directory_behind_its_archive_is_forked_only_with_a_step`, and its twin for paused workers.
