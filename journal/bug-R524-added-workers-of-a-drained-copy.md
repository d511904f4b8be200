# R524: the workers that were added to a copy forked the original's archive once the copy was away

**Found by** an independent model's test of the fix of R508.

**How it showed.** A copied `worker` directory gained two workers and drained. Their rollback was uploaded to the original's archive, and deleted its later steps.
By reading, such a worker also uploaded the copy's removals of pins and applied its retention there, without any fork.

**Cause.** An added worker got `archive_owner` because the archive had its run, which is as true of a copy's cluster as of the original. Only `ForkDirectory` spread the mark of a copy.

**Fix.** Each worker's record has its directory's role (`ArchiveRole`), and one function, `MergePeerRoles`, serves running workers, the uploads and `fork` by directory.
A directory that meets a copy becomes one, durably, unless it is or meets a *confirmed* owner: the directory that created the archive, one whose file the user has emptied, or one that has met such a directory.
So a moved directory, or an unused copy under `workers/`, marks nobody in the original. The upload of a pin's removal waits for the next look at the peers' records, up to 100 ms, so it cannot overtake the mark.
A restore no longer turns a copy into an owner.

| option | why not |
| --- | --- |
| Every directory that meets a copy becomes one | One moved or cloned directory would mark a whole original, whose files must then all be emptied at once |
| Mark only a directory that got its file after the meeting | A worker that is added to a stale copy restores from the archive first |
| A random ID for each group of owners | The owners must agree on it, and a restored joiner can change it while a directory is being moved |

**Cost.** A cluster that was restored, or whose archive an earlier release created, has no confirmed owner. If one of its directories moves to another disk and path, all stop deleting in the archive
and refuse forks, until the file of one of its directories is emptied. Before this fix, that ended when the moved worker was retired; now it does not, which is the open bug R621. Uploads continue. An owner's file has a third line (see R551).

**Limit.** Workers that restore from the archive and never meet the copy are that run, as the manual says. So are those that met it only under an earlier release.

**Tests.** `test_the_added_workers_of_a_drained_copy_are_not_forked`, `test_a_restored_worker_that_joins_a_copy_deletes_nothing_until_it_is_told_to`,
`test_an_unused_copy_in_the_output_directory_does_not_make_the_original_a_copy`, and for the other direction `test_a_moved_directory_does_not_make_the_new_workers_of_the_original_copies`.
