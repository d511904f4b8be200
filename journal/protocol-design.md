# A level-triggered, demand-driven protocol on a link-state overlay

## Problem

The protocol must survive any combination of crashes, pauses, partial partitions and disk failures without a majority,
and must not grow with the cluster. Event-driven designs (send on completion, resend on failure, elect, abort, retry)
need one recovery path for each pair of phase and fault, and those paths are the ones that tests miss.

## Options

These were decided on paper; only the chosen ones were built.

| question | option | verdict |
| --- | --- | --- |
| Who knows what | Every worker sends its status to all replicas of its own and both neighbouring stages | Simplest, but by arithmetic 1,000 workers x 250 cross-site peers x 5 Hz x 300 B is 375 MB/s over 25 MB/s links. |
| | A run leader above the stage leaders | One more election and one more hop, for two decisions (commit, replay) that each stage leader can derive from the same summaries. |
| | Stage leaders that exchange summaries | Chosen. Control traffic grows with the stage, and only on its leader. |
| Partial partitions | Plan routes only over pairs that can connect | The planner needs the pairwise matrix, and control and state still need relays. |
| | Link-state flooding, and relay anything | Chosen. It gives more than the promise: any connected group that covers the stages advances. Membership, failure detection and leader election all follow from one shortest-path computation. The cost is one record per worker in every worker's memory. |
| Moving messages | Push by a routing table | After a reassignment the sender cannot know what the receiver has, so it resends over the slow link or needs acknowledgements anyway. |
| | Subscribe by key, ahead of time | Chosen. No duplicates, no round trip on the critical path, and recovery is the same code: a source that lacks a requested message computes it. |
| Lost chunks | Retransmit after a timeout | On a saturated 3 Mbit/s link any timeout is either slow or wrong. |
| | In-band probes that reveal a gap | Chosen. No false retransmission. |
| Projector gradient | Both terms in the same step | Each update waits for the next stage's reduction across a link, and a restart of one stage can strand its neighbour. |
| | One step late, inside the states | Chosen. A step then depends only on the previous states and its own messages. |
| Validation | Extra microbatches of the next step | The line of step n in `commits.jsonl` would wait for step n + 1, and the last step has no successor. |
| | Forward-only objects that the last stage demands | Chosen. The commit of that step waits for them; the next step does not. |
| Wire format | protobuf | Generated types would have needed a parallel set of plain structs for comparison and ordering. |
| | MessagePack over plain structs | Chosen. One field list gives encoding and equality, and equality is what level-triggered sending needs. |
| Simulator's engine | A fake that hashes | Faster, but would not exercise refusals, subtraction or codebooks. |
| | The real engine on a tiny model | Chosen. |

## Audits and epochs

The first idea was to let idle replicas check a random sample in the background. That finds a faulty worker only after its
work has been committed, and a commit cannot be taken back. So each replica offers one microbatch per step, and the
commit waits for its recomputation. The price is one extra microbatch per replica and step, run at the lowest priority.

A faulty worker's messages reach every stage's uncommitted state, including checkpoints already on disk. Deleting those
would race with a commit made elsewhere from their receipts. Instead every checkpoint and message carries an *epoch*, the
digest of the set of verdicts. An uncommitted checkpoint of another epoch is ignored, and becomes valid again if a commit
record names its digest.
