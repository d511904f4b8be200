# The independent check of explicit forks

Models that had not written the changes tested them with real processes, and reviewed the changed tests ([verdicts](test-changes.md)).
Their finds are F210 to F215, M206, M210 to M213, T210 to T216, H210 and H211 in [the list of bugs](bugs.md), and a few in the fork command
that were fixed at once. Most were twins of the fixed bugs on the upgrade path from 0.3.1, or followed from one wrong assumption: that a
run's directory is immutable, although the last segment of its commit log is not.

## Load scripts

Both ran seeds 8001 to 8030 on 3924bc2, on loaded cores, before the fixes of M210, M211, M213 and H210. Earlier builds ran 16 and 14 other seeds.

| script | passed | the others |
| --- | --- | --- |
| `history_load.py` | 29 | Seed 8003 wiped disks after step 77 had been reported. The reference ended at step 72, so that one loss was not compared |
| The load of replaced machines, with namespaces and lost sites; it is not in the repository | 27 | Seed 8005 failed to set up a namespace. Seeds 8017 and 8025 exited with status 5, and named a snapshot whose holders the script had destroyed. It expects 0 unless it tracks that snapshot |

None showed a wrong digest. The earlier seeds found only errors of the port: the settings of a fork that follows one without a commit, the
phase `paused`, exit status 5, and a reference that retained too few steps.

## Speed

`fenmark` under `launch` on an otherwise idle machine of 32 cores, alternating, in tokens per second over steps 3 to 11. The corpus was the
C++ library's headers. The last two losses were equal in all completed runs.

| 0.3.1 | 3924bc2 |
| --- | --- |
| No figure: it reached the timeout of 200 s | 8,824 |
| 8,617 | 9,156 |
| 8,955 | 9,790 |

Every run was faster than the one before it, so the difference is drift, and no gain is claimed.

## Open leads

- Three simulator tests each failed once on an intermediate build, and passed on the next without a fix: `AnAuditDoesNotWaitForAReplicaThatKeepsRestarting`,
  the heap bound of `SessionsAndTheMedianControlTrafficDoNotGrowWithTheCluster`, and `RandomMirrorTest/2`. The last was [M230](bug-m24-short-outage-at-the-end.md). The causes of the others are unknown: the first now has 33 to 100
  commits in 16 seeds, against its bound of 8, and the heap grows by 69 kB, against 97.
- A writer does not repair a damaged segment from `commit_copies/`, which overlaps with `commits.backup`. Each append lists that directory,
  which has one file per 256 steps.
- `history_reference.py` ignores `/metrics` when it chooses how far to train.
