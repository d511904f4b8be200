# R502: a copy without an `archive_owner` file took over the original's archive

**Found by** an independent model's test of da3f1770: with a copy from before the archive was set, and with a new worker in a copy.

**Cause.** A directory without the file counted as the original.

**Fix.** Only a directory that has used the archive adds a fork to it. A new worker becomes one when the archive has its current run. An empty file is the user's statement that the original is gone.
My first version missed that a new worker of a copy restores the fork's origin, and so got the file.

**Its cost** was [R507](bug-R507-replacements-during-an-outage.md).

**Limit.** A directory that has run the archive's own run counts as that run, as a restored one does. That includes a worker that is added to a copy.
An independent model used one to fork a running copy, so a copy now refuses a live fork (R508). For a stopped `launch`, see [R508](bug-R508-added-worker-of-a-stopped-copy.md).

**Tests.** `test_a_copy_from_before_the_archive_adds_a_fork_only_when_told_to` and `test_a_new_worker_of_a_copy_adds_no_fork`.
