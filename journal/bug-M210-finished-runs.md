# M210 to M212, F213: finished runs whose directories change

The tests are in `tests/end_to_end/test_finished_runs.py`. Those of M210 and M211 failed before the fixes.

## M210: a finished `launch` did not restore its mirror

`launch` checked only that some directory had each stage of the final step. After a site was wiped, or a step was pinned, it said
"already finished", and removing the other site lost data.

- Always starting the workers would change the files of an intact run, and they would trust their `finished` markers.
- Comparing the markers with the directories misses a deleted snapshot.
- Chosen: `launch` reads the checkpoint headers of each site of `[cluster]`. Two sites must hold the final step and its commit, and each
  stage of the complete pins, origins and retained snapshots. Otherwise it removes the markers and starts the workers, as after damage.

Limits: only the final step's contents are verified, so a snapshot with an intact header counts. A step for which no second site
has room is tried again at each start.

## M211: a backup across the first `launch` of a copy

That launch renames `state/` to `workers/NAME`, so an updated backup has both, and was refused as a run of `train`.

- Copying instead of renaming would keep a `state/` for ever, which retention never empties and several commands take for `train`'s.
- Deleting the extra `state/` is unsafe, because the backup of `workers/` may be partial.
- Chosen: a `state/` with the `copied` marker next to `workers/` is still a copy. If `workers/NAME` has files, it becomes
  `workers/fork-copy-N`, the directory of a removed worker, from which `launch` imports a commit that the others lack.

Limit: the rename remains, so a backup program that is reading `state/` at that moment sees it vanish, and must run again.

## M212: the last line of a site that restarts alone

Its workers know the other site's copy only from their markers. The status stays 0: restarting finished workers is documented, and
an absent site is usually intact. The line is now in the past tense: "The final step was in each of the sites a, b when the run
finished. This start has not checked the other sites' copies."

Only `FinishTracker::CreateOutcome` knows the difference: `FindFinalSites` returns `marker_sites_` instead of `final_sites`.
Rewriting the message in `Worker::OnNodeOutcome` would repeat that logic outside the simulated protocol, so it was not done.
`DescribeMirror` chooses the tense, also where the line goes on to name unmirrored steps. A restart of all sites uses the past tense
too unless the leaders have counted the copies again, because markers are all that it has read of the other sites.

## F213: a restored worker in a fork's majority

The test forks with two of three paused workers, restores one of them from before the fork, and forks again with it and the third.
The second fork was accepted, so two runs had index 1. Two majorities share a worker, but that worker may have forgotten the first fork.

- Detecting a restore by the directory's inode misses a snapshot of the file system or the machine, and a copy over the same files.
- A larger quorum only raises the number of restored workers that it takes.
- Chosen: a cluster that may be stale forks only if every worker that any of them knows answers. The error names the absent ones.

The cost is `--force` for a cluster with a retired worker, and for copies under new names. A cluster that trains still forks without
its absent workers, as it commits without them. So two groups that each cover all stages can fork apart, and then report `rival_run`.
