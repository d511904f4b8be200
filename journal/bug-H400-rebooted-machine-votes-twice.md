# H400: a rebooted machine counted as two

**Found by** an independent model's test.

**How it showed.** A faulty machine with two workers disagreed with a healthy one, and was rebooted. Once one of its workers was back,
the healthy worker was excluded, and wrong steps committed.

**Cause.** The default machine ID is the boot ID. A leader remembers the votes of lost workers by name, and looked their machine up
in a table that it overwrote. The returned worker's new ID and its absent neighbour's old one were two machines.

## Options

| option | outcome |
| --- | --- |
| All IDs that one name has had are one machine | Rejected. It misses a worker that returns under a new name. And a worker that really moves would merge two machines, whose workers could then confirm each other |
| Forget the votes of lost workers when a new ID appears | Rejected. The audited states that outvote a faulty joiner would be lost just when it joins |
| **Two IDs are two machines only if each has reported since the other appeared** | Kept. One machine cannot have two boot IDs at once, and the rule needs no names |

**Fix.** `MachineTracker` records when each ID first appeared and last reported, and `StageEvidence::SpansMachines` applies the rule. That covers
audits, majorities, second copies and the clearing of suspects. A worker whose ID changes loses its earlier votes, as it would with a change of leader.

**Twin.** A suspicion names machine IDs, so a reboot lifted it from the machine's other workers, which could then commit alone. A worker stores its
ID. If it restarts with another one, but with the same name, address and path, it extends the suspicions of the old ID to the new one.

**Cost.** A lost worker's vote no longer combines with that of a machine that appeared later, so such a dispute waits for a further
machine or for the repetition. A new machine's first audit or copy may wait up to 2 s for its peer's next report. A directory that moves to a
replacement with the same name, address and path takes its machine's suspicion along.

**Limit.** A machine whose workers all return with new names or empty directories after a reboot is not recognized as a suspect. A fixed `--machine` covers that.

**Tests.** `tests/simulation/scenarios/reboot_test.cc`, whose four scenarios fail without the fix. `simulate --rebooting-machine` passed 150 seeds. Its first 16
also pass without the fix, probably because each stage has two healthy replicas, so it mainly guards against stalls.
