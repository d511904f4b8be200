# Retention, the commit interval and the end of a run

## The problems

- The defaults kept the last 400 steps, which is too few to roll back a divergence that is noticed a day later.
- `train` and the workers had separate rules. Both applied new settings to old files, so a forgotten `--set` deleted snapshots at once.
- Workers counted snapshots from the newest mirrored one, so a lagging mirror kept all later ones: 16 states against the documented 9.
- At 1.3B shapes every step wrote 2.0 to 2.4 GB per stage.
- A run exited with its final step in one site.

## Widening intervals

The set must be a function of step numbers, so that all stages keep the same steps, and must never need a deleted step again.

| option | result |
| --- | --- |
| Rank snapshots by spacing over age, and keep the best N | A dropped snapshot may rank high again later. Not built |
| A geometric base chosen from the final step | Extending the run would change the set. Not built |
| **The newest one or two snapshots of each level (trailing zero bits of the index), highest levels first, and the first snapshot** | Chosen. A test checks both properties for 12 policies over 1,000 steps |

With 16 GiB per stage, the 1.3B model keeps 7 older snapshots.

## Changed settings

Keeping whatever is already expired at a start needs no file, but it still thins the rest later, and keeps every leftover of a crash for good.
So the directory records its policy, and a start with a narrower one pins what the old one kept. Pins are files, read by the job that deletes, so
that they work on a running worker. Spreading pins through the overlay was left out: their removal would need versions.

## A lagging mirror

Snapshots now expire by the commit, except the newest mirrored one and the one in transit. All leaders keep to one snapshot, which they echo in
their summaries: if each stage chose its own, no step might ever be mirrored in all. The bound is the retained steps plus five without takeovers, and the check at
start asks for [the part that the policy can reach](bug-a203-disk-check.md). Keeping the old bound would have meant deleting recent snapshots because a link is slow.

## The commit interval

Steps between checkpoints are audited and chained as before, but their records stay in memory. The existing replay covers a stage that loses all
its replicas. A receipt says whether its state is durable, so workers with different settings commit less often, and never too early.

Bytes written by `farpipe train benchmarks/large_model/two_stages.toml` (the two largest stages of the 1.3B model, one microbatch of 64 tokens), from
`/usr/bin/time -f %O`:

| `commit_every` | steps | written | per step |
| --- | --- | --- | --- |
| 1 | 2 | 8.87 GB | 4.43 GB |
| derived (25) | 25 | 4.43 GB | 0.177 GB |

The limit of 96 MiB per step leaves the 20M model at 1, and gives the 1.3B model's largest state (2,301 MiB) an interval that divides 100.
The cost: `stop`, and the loss of a whole stage, repeat up to 24 steps. Making `stop` save first was not built.

### From a step's work

The size alone gave the 1.3B job 25 steps, so a crash of all workers lost up to 78 minutes. The interval is now also derived from the work: the shortest
that saves at most 2e-6 bytes per operation of the largest stage, and never longer than before. That job goes from 25 steps to 10.
A fixed number of operations per commit was rejected, because a larger model on more machines would then save at every step.

### The speed between commits (first half of S203)

A worker started its clock after step 1 but counted that step, which overstated the first figure by a third. And only commits were timed, so `status`
showed no speed for 19 minutes. Progress lines and the status now time uncommitted steps too.

## The final step

Demanding a second site in the final step's commit rule would have left termination unchanged. But the last commit would then come a state
transfer late, about 20 s per 30 MB state at 12.5 Mbit/s, and distort every goodput and commit gap. So the run has a phase after its last commit.
A marker file lets a finished worker that restarts exit without the others, and pass the end on to one that missed it.

Pins that spread and a `stop` that saves came later: see [line-of-forks.md](line-of-forks.md).

## Details that the manual omits

- The commit interval is shorter than the table's if it still saves at most one byte per 500,000 operations of the largest stage. That is about every 1.3 million
  tokens with Muon, or 10 steps of `configs/fenmark-1300m.toml`.
- With several sites, a run also keeps the newest step that is mirrored for every stage, the one that is being mirrored, and up to 8 steps for a standby that lags.
- The disk check does not count the space of pins or of abandoned steps as available.
- After a change of `[checkpoint]`, workers keep the endangered checkpoints from their start, and pin them once the run advances.
- Workers store the sites that the run has had, and tell their replacements. A rival run gives status 5 if it was met in the last 60 s, even with an archive.
  A pin that no worker has does not make an archive incomplete.
- Finished workers that restart check their own copies and exit with 0. Their last line says which sites held the final step at the end, and that this start has not checked the others.
- `history_unmirrored` counts only working disks, and is also raised for a stage without a current report. Once all other sites have been away for 10 minutes, two machines suffice.
