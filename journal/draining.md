# Draining a worker (A200, S203)

**Problem.** `SIGTERM` ended a worker in 0.1 s. A spot machine gets 30 s of notice, and its disk then vanishes. With a commit interval, all steps since
the last commit were lost with a stage, and a replaced machine kept `farpipe_healthy` at 0 for 24 hours.

## What is committed

| option | verdict |
| --- | --- |
| Save the next step, as `stop` does | Rejected: a step of the 1.3B job takes over a minute |
| Hand the agreed state over without a commit | Rejected: if the whole cluster drains, no worker remembers the records |
| **A late commit of the agreed step** | Chosen. Every replica still has that state in memory, because work continues from it, and its audits are complete. It lacks only the copies, which `FindMissingCopy` decides for both kinds of commit |

A stage with a suspect or a dispute makes no late commit. A checkpoint of an uncommitted step now counts only once it is verified; before, an agreed
step's did not need that, because no commit could follow from it.

## Whether a draining disk counts

It counts for the commit rule, and the handover is separate. Otherwise a site behind a slow link could not commit in time, and a mere reboot would lose
the steps. If the disks do vanish, the run replays as it would have without the commit: an extra commit expires no checkpoint.

## The handover

- **A moving target.** With short steps, each state is obsolete before its copy ends. So a leader withholds the receipt of a new state that a draining worker
  holds, until staying workers have it. A stage that drains as a whole stops there. Receipts that were issued before stay, and their states are handed over.
- **One copy at a time** for each stage, and first copies before second ones. Concurrent copies share the sender's link and would all end last.
- **The leader plans it,** because it has the inventories. If each draining worker asked all others, a site's drain would open a session between every pair.
- **Stages without a leader.** If a site's signals are seconds apart, the first stages move to neighbours that drain next. The coordinator plans for such stages.

In the simulator (`DrainTest`, seed 1), on `fenmark`'s cluster. Large states have 1.7 GB, and a machine sends 2 Gbit/s inside its site.

| who drains | states | seconds | agreed steps lost with the disks |
| --- | --- | --- | --- |
| A stage | `fenmark` | 0.8 | 0 |
| The site `west` | `fenmark` | 4.9 | 0 |
| The site `central`, one signal every 3 s | `fenmark` | 27.5, of which 24 are the gaps | 0 |
| A stage of two | Large | 14.4, for two copies of 6.8 s | 0 |
| A site, over 2 Gbit/s | Large | 21.5 | 0 |
| A site, over 200 Mbit/s | Large | 25, the limit | All since the last mirror or standby's state: one state needs 68 s. None if the disks return |
| The cluster | Large | Under 5 | None with the disks kept |

The simulated disks have no rate limit. A real one must write 1.7 GB within the grace period, so it needs about 100 MB/s.

An independent model's test found three gaps in the first version. It handed over only the current run's states, and lost the pin of an abandoned run (M223).
It said "Drained" at once if no recipient was reachable, although one returned 3 s later (M224). The end of a run counted a draining worker's copies (M225); now
no run finishes while a worker drains, and a worker that is signalled after the end says to keep its directory.

## Leaving, and forgetting

A worker whose last record says that it drains has left once it is unreachable, so no further message has to survive its exit. `farpipe forget` sets the same mark
on every reachable worker. The mark belongs to one process, so a worker that returns and then crashes raises an alert again.

The mark changes only what `status` shows. The first idea was to drop such workers from the roster, which would let a paused cluster fork without them. But a cluster
that drains as a whole marks every member on every other, so two halves could each fork (F213). A forgotten machine may be only cut off, or be restored from a backup.
Both therefore still count as absent for `fork`, `pin` and retention, and `--force` remains the one way to say otherwise.

## `train`

It keeps the states of the last finished step, which the next step holds anyway, and a second thread commits them. Ctrl-C still finishes the step in progress.

## The rules in 0.4.0

While a worker drains, all workers save the agreed step. Its audits are complete, so the leaders commit it as soon as it has the copies of the commit
rule. Each leader also orders copies of what the draining workers hold, and withholds the receipts of later states that lack them. The coordinator does that for a
stage without a replica.

**After an exclusion (A300).** An independent check found that no drain committed once any worker had been excluded, so the steps since the last commit were computed
again. The late commit waited for the stage to have no suspect, and an excluded name stays one for good, to keep its machine audited. It now waits only while a replica is
under a suspicion that no exclusion explains. That is as strong as an ordinary commit: an exclusion voids the uncommitted steps, and the later ones were agreed with the
suspects' audits. The test then showed a twin: a draining cluster waited up to 2 minutes for the excluded worker to return and take its states.

**Pins that the handover did not see (M302, M305).** The same check found two ways in which a worker printed "Drained", which allows deleting its disk, while a pin was only there.
The leader plans from inventories, and a file leaves them after an I/O error or on a hung disk. Such a worker now waits for its next attempt, and otherwise ends with the advice to keep
its directory. The files of an abandoned step's pin were listed every 5 s, so a drain just after `pin` missed them. A new pin now refreshes that list, and a drain waits for it.
A pinned file whose header cannot be read is missing from that list too, so no drain completes while an abandoned pin lacks a stage on all reachable workers.
The cost: in those states a drain takes its whole grace period, even if another copy exists. Telling that would need the unreadable files in the inventory.

## Details that the manual omits

- The run does not wait for the step in progress. With nothing to save, a worker ends at once. It always keeps its files.
- A worker that reaches no worker that stays waits for those that were there in the last 2 minutes, and otherwise says to keep its directory.
- The default of 25 s fits a spot machine's notice of 30 s. The packaged unit has `TimeoutStopSec=35`.
- `forget` tells the workers that its target reaches, and refuses a reachable or unknown name. A drained or forgotten worker is listed only in
  `departed_workers`, unless its stage has no replica, and is a member again when it returns. `fork` of a paused cluster counts it as absent for 24 hours.
- Reusing an excluded worker's name repeats the uncommitted steps, and keeps its stages audited at every step while another machine can do so.
