# M206: An older backup or a damaged record hides intact checkpoints

**Found by** an independent model's test of the layout with one directory per run.

**How it showed.** A backup of step 20 was copied over a finished directory. It replaced the log's segment with a shorter one, so the pinned
step 200 of an abandoned run could never be exported, and `fork` started at step 20. One flipped bit in the last record made `export` give
step 39 of 40, although `commits.backup` had the record.

**Cause.** A segment is the only mutable file that a step depends on, and only a start of the current run repaired it.

**Fix.** After each append, `SegmentCopies` writes the segment under the name of its last step, and removes the previous copy. No older backup
has that name. Every reader takes missing records from it, for any run, unless it contradicts the segment. A writer takes those that follow
an intact segment.

| option | result |
| --- | --- |
| One immutable record for each snapshot, pin, origin and final step | The log between them stays lost, and with it `commits.jsonl` and `verify`. Every path that pins would have to write one |
| Readers use `commits.backup` | The older backup shortens that file too, and a last record has no successor to select it |
| A copy of the segment, named by its length | Chosen. It costs one unsynced file per commit |

**Limits.** A power loss can take the newest copy until the next commit. Logs that only earlier releases wrote have none. A start ignores the
copy if the backup's segment is torn, and computes those steps again.

**Tests.** `test_later_steps_survive_an_older_backup`, `test_readers_do_not_lose_a_step_with_a_damaged_record`.
