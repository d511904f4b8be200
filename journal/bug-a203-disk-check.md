# A203: the disk check asked for more than anyone had measured

It asked for the retained steps plus five, of three stages, and one state of every other stage: 38 states for `configs/fenmark-1300m.toml`.
Its poll also built every `StageEngine` every 5 s. `DiskCheck` now builds them once.

## Measurements

The simulator ran that file's 24 workers with the minimal model and the 1.3B job's ratios of task and transfer times. It counted each worker's
checkpoint files, partial ones included, at every save. 400 steps took too long, so each run had four snapshots at shorter intervals, with the default retention.

| steps, `snapshot_every`, `commit_every` | condition | most files of a worker | of one stage |
| --- | --- | --- | --- |
| 80, 20, 5 and 48, 12, 3 | No fault; a third of the workers are standbys | 12 | 6 |
| 48, 12, 3 | States take 20 times as long on a link | 12 | 6 |
| 48, 12, 3 | The central site is lost after step 18 | 19 | 7 |
| 48, 12, 4 | After step 40 | 24 | 9 |
| 60, 15, 5 | After step 50 | 25 | 9 |

The largest in bytes had 9 states of each outer stage and 6 of an inner one, about 44 GiB at 1.3B. Without a fault it is under half of that.

## The estimate

`DiskUsageModel` gives that job 9 steps of three stages: five retained, one uncommitted, and three for a takeover. That is 27 states, 1.08 times the peak,
or 48.1 GiB instead of 65.6. The other stages' final step arrives when the takeover's steps are released, so the two are not added.

- The first guess was that a takeover costs the two steps of `TakeoverSteps`. The peak comes from the three that `TakeoverTimer` saves after a loss,
  which stay until two further checkpoint steps have committed.
- Asking only for the peak without a fault would fill the disks just when a site is lost.
- Small models now ask for more, 2.2 GiB instead of 1.5 for `configs/fenmark.toml`, because up to 8 steps are kept for a standby that lags.

## Limits

- With four stages on four machines, of which two were lost, each survivor held all four stages: 34 files against an estimate of 27. The second copy of a commit is
  never refused, so the three stages are no bound then. Failed writes are reported and retried.
- The two kinds of takeover steps count as alternatives. No run held both, but nothing forbids it. Repeated losses within two commits, and a stop, also add steps.

## A peak above the estimate

On 7eb7dd26, `DiskUsageTest` once measured 32 states against an estimate of 27, after the loss of a site. On 2c0cdc0e, 15 seeds gave 21 to 26.
That worker had taken over two stages. It held the three steps that a takeover saves and an older step too, probably the mirrored one, where the estimate counts only one or the other.
It also held four copies of a fourth stage. Both are counted since [A291](bug-A291-disk-check-after-a-takeover.md), which has the present figures.

## Behaviour before A291

A worker stores the checkpoints of three stages: its own, and those that it hosts, stands by for or copies. For each it needs room for:

| states | for |
| --- | --- |
| Up to 6, plus up to 16 GiB | The retained steps |
| 1, or 3 if saved steps are under three steps apart | Uncommitted steps, and deletions in progress |
| Up to 2 | Expired snapshots that a lagging mirror needs |
| 2 or 3, plus up to 512 MiB | Takeovers, unless `runtime.rebalance_delay_ms` is 0 |

That is 48 GiB for `configs/fenmark-1300m.toml`, and 2.2 GiB for `configs/fenmark.toml`. A first start is refused if the space is missing. To need less,
lower `history_mib`, `keep_snapshots` or `keep_last` in `[checkpoint]`.

As its site's only worker, it also takes the final step, pins and origins of all other stages, and their snapshots only if it has room.
If so few machines remain that each must hold the second copy of more than three stages, they need more than the check asks for.
