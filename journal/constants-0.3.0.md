# Mechanisms and constants of version 0.3.0

The manual explains each mechanism without its tuning constants. This file records them as they were at commit 2976a41,
so that a later change can be compared with them. The sources have the current values.

## The protocol

`Node` (`src/protocol/node.h`) is one worker's whole protocol. The worker and the simulator drive the same code.
Nearly every message states the sender's whole current value and is repeated every 2 s, and every action is derived from
the latest values. A long message is compressed against its previous value, so a repetition takes about 30 bytes. There are no transactions to abort, and a lost message only costs time.

| in `src/protocol` | job |
| --- | --- |
| `messages` | Everything that workers say to each other |
| `membership` | Link state, routing, sessions and the gateways of slow links |
| `transfer` | Objects and their order on a link |
| `storage` | The commit log, checkpoints and the health of the disk |
| `commit` | The commit rule, audit evidence and exclusions |
| `durability` | The placement of copies and mirrors, and catch-up |
| `replica` | Executes orders for each hosted stage: tasks, sums, updates and reports |
| `scheduling` | The solver, the coordinator, and the leaders that turn reports into orders |
| the top level | `Node`, which connects the parts and decides when to exit |

### Overlay

Each worker floods a record of the sessions that the overlay needs: those on the ring, any that joins two partitions
and, until a large cluster's ring is closed, its first six. From these records every worker computes who is
reachable and by which path. A message takes a direct session where one can be opened and is relayed otherwise, so
partial partitions need no special case. A worker keeps sessions to two successors on a ring and to the workers that it
exchanges data with, and keeps dialing whoever is unreachable. A crash is noticed with the TCP reset, and silence after
`runtime.peer_timeout_ms`.

### Objects

Activations, gradients, codecs, feedback, sums and states are *objects*, each named by a key such as (step, boundary,
microbatch). A worker subscribes to the objects that it lacks, ahead of time, and the source sends each as soon as it
exists. A source that lacks a requested message computes it, subscribing to its own inputs in turn. Recovery is
therefore the normal path: the new owner of a microbatch subscribes to its inputs, which their senders keep until the
step commits.

Objects travel in chunks of up to 128 KiB within a window of 8 MiB per peer. States have their own stream, with a window of
4 MiB and a lower priority, and resume from another donor at the same offset.

### Links

Workers connect directly, and the kernel's BBR sets the rates. Whenever a socket can take a chunk, its sender chooses the one that the pipeline
needs first: the earliest microbatch, and the sums of the earliest stage. A connection returns BBR to its startup phase when a burst follows a pause,
because BBR's estimate collapses on sparse messages ([journal](link-scheduling.md)).

Many connections would overload a *slow link*, so it carries all objects on one, between a *gateway* worker at each end. A link is slow if its rate in
`cluster.links` is under 100 Mbit/s. Without an entry, it is slow for 60 s after a sender has had a backlog for 3 s at less than that rate.

- Gateways are chosen by rendezvous hashing, slow workers last. The first two candidates at each end stay connected, so a failover needs no handshake.
- The gateway keeps that order among all senders. States, and sums that only a lagging replica needs, get half of a contended link.
- A sender may have about 50 ms of the link's traffic waiting at the gateway. The rest stays with the sender, where it can still be
  overtaken or cancelled.

Every 10 s a worker times the echo of 500 kB from another worker of its site. After five results in a row under 30 Mbit/s, from peers whose own were fast, it has a *slow network*: it warns, and
loses its roles and shards until five results are above 60 Mbit/s. That takes at least 10 s, and twice as long with each repetition. It also loses its microbatches if most of its site is faster and others host its stages.
A worker with fewer than two peers in its site is not judged.

### States

No worker holds a state in memory just to pass it on, and no disk job moves more than 32 MiB (`src/protocol/storage`).

| role | path | memory |
| --- | --- | --- |
| Donor | From the resident state, or from the checkpoint in blocks of 4 MiB; retention keeps that file meanwhile | Two blocks per transfer |
| Holder of a copy or mirror | To a temporary file, hashed by the disk thread. The donor is held back while over 8 MiB wait for the disk | About 40 MiB per transfer |
| Joiner | Into the buffer that becomes its resident state, hashed by a compute thread. It needs no working disk | None beyond that state |

### Scheduling

The workers of a site are one pool. A worker hosts a *replica* of its home stage and, as a *guest*, of other stages of its site. Its
replicas share its threads, memory, sessions and disk. Two roles direct them. Both hold only soft state, so they can waste work but not change a result.

```text
                        coordinator (one per run): runs the solver
                          ^ measured times      | shares          | stages to host
                          |                     v                 |
 leader of stage s-1 <--> leader of stage s <--> leader of s+1    |    summaries: owners, receipts
                          ^ progress, states    | orders          |
                          |                     v                 v
                                      replicas, on the workers
```

Three places decide who computes what. The coordinator decides the first two from measured speeds, with the pure functions of
`src/protocol/scheduling/solver.h`, which `farpipe plan` calls with estimates ([journal](scheduling-by-outcome.md)).

**Hosting** changes only for a reason.

- Workers without a home stage take the stages that have no worker of their own. Each such stage gets two replicas, in two sites, as far as memory and data allow. After faults a stage can remain in one site.
- A site adds guests when they shorten the step by 8%, after a large change of speed, or to give a stage a second replica. A site with fewer than
  two workers per stage has none if other sites host the same stages.
- A guest that is not needed leaves after `runtime.rebalance_delay_ms`, once its leader confirms that another replica has its newest state.

**Shares** divide each stage so that the last worker finishes as early as possible. They apply from the next step, or at once after the loss of a site.

- Sites that host the same stages get the same share of each, so that activations stay inside them, unless unequal shares gain 8%.
- If the exchange of a site's sums takes longer than its work saves, the site becomes a *standby*, whose replicas only apply the updates. That choice
  stands if the steps get shorter. Rejected choices are tried again after 64 to 1,024 steps.
- A long first step is divided only once no worker has joined for up to 3 s.

**Moves** correct a step while it runs. Each stage's leader plans one step ahead, and gives each share one interval of a low-discrepancy order of the
microbatches, so a replica exchanges messages with few neighbours.

- Within a site, microbatches move from the worker that would finish last, counting its other stages: queued ones first, then started ones.
  A moved microbatch takes its inputs from a replica of the same site that has them.
- They move across sites only from a replica that has 1.4 times its planned work. Later stages follow such a move.

The first stage's leader collects all stages' summaries, and returns what they have in common. While a worker computes, its orders and reports
wait for the end of the task, or for 100 ms.

A stage's leader is its first reachable replica by site and name, preferring home replicas, and the coordinator is the last worker. A worker below a quarter of
the median speed gives up both roles. A worker's speed is a clipped mean over its last 48 samples of 100 ms or more; four outliers in a row replace it.

**A worker** runs the most urgent job of all its replicas. Forward passes come first until its microbatches in flight cover the measured round trip through the
later stages, and input gradients from then on. Weight gradients, and then audits, run when nothing else is ready or the memory for activations is used up, so
they fill the time in which the pipeline drains and fills again. A replica looks only at its first 64 unfinished microbatches, so a task costs the same in a step of any size.

### One step

1. During step n - 1, each leader assigns step n's microbatches and tells its neighbours' leaders who owns which. Each replica subscribes to its inputs.
2. A replica of stage 0 that has state n - 1 reads a microbatch's tokens, runs the forward pass and sends the compressed activation. The codec version travels ahead of the first one.
3. The last stage computes the loss. Gradients travel back, each to the replica that stored that microbatch's activations.
4. Each replica adds its weight gradients to an integer sum, and recomputes one microbatch of another replica as an audit.
5. The replicas of a stage exchange their sums. Each applies the same update, saves state n, and begins step n + 1 at once.
6. The leader issues the stage's receipt when the state is audited and on two workers' disks. With every stage's receipt, the commit record is fsynced and flooded.

### Threads

A worker runs up to one task per thread, of distinct microbatches; sums, updates and validation run alone. The threads
share the parallel loops of all running jobs (`src/kernels/job_scheduler.h`). Forward and input-gradient tasks get them in
the order of their start, so the pipeline fills and drains as on one fast core. Later tasks and weight gradients run in
the serial sections and at the barriers of earlier ones. If the process may use exactly one core per thread, each
thread is pinned to its own.

### Reduction

A sum is cut into up to 6 *shards*, each named by its index and its set of microbatches. The optimizer accepts only sums that partition the step in every shard.
Each shard has its own tree, so together they are a reduce-scatter and an all-gather ([journal](sharded-sums.md)):

1. In each site, groups of up to five replicas add their sums, level by level. A replica adds shards in proportion to its share of the step.
2. One site, which differs between shards, adds the sites' entropy-coded sums. With n sites, a link carries 2/n of a sum per stage in each direction.
   Two sites, or two replicas, exchange their sums in one round instead.
3. The total returns down the same tree, and on to the replicas that computed nothing.

A replica verifies each sum's checksums on arrival, so it never relays a damaged one and fetches only that one again. A linear checksum lets each replica verify the additions of the others. If two replicas have both summed a microbatch, one recomputes and subtracts it. Every replica then applies the same update and saves the state.

### Commit

A leader issues its stage's receipt once the state is audited and, at a checkpoint step, on enough disks. Every leader assembles
the step's record from the receipts, and it is flooded: the stages have then *agreed* on the step. The record of a checkpoint step is
fsynced first, which *commits* it and the steps before it. Updates run at most two steps ahead of the last agreed one.
`src/protocol/commit` holds the rule, and guarantees.md states it.

### Catch-up and replay

A new or stale replica fetches the last committed state, then applies the totals that its peers keep for it (up to 8
steps), and gets microbatches only once it is current. Replicas of one site pass these on to each other, so that they cross a link once.
In a large stage the sites pass totals on along a ring, whose direction alternates with the stage. With one computing site, a link then carries
the totals of half of the stages; the slowest link out of that site bounds the step, because a commit needs a copy in a second site.
A stage that was running on one replica keeps committing meanwhile: 8 steps, and then one for every two that the joiner applies, so
the lag always shrinks. If a stage is current in one site only and commits 9 steps ahead of another site's catch-up, its commits wait
until a second site is current. If some stage's last committed state is unreachable for
`runtime.replay_delay_ms`, all stages go back to the newest step that they all hold and recompute, checking every state
against the commit log.

### Forks

A node computes one run. A worker that learns of a fork, from `farpipe fork` or in a handshake, restarts its process in it, and opening the
store switches the directory. The store keeps the whole line, so retention and mirroring need not know which run computed a step. Pins
are a set that only grows, which neighbours merge.

If replay must start before a fork, the leader of stage 0 restarts in the earlier run, and the handshake takes the others along. They
recompute up to the fork's origin, mirror it, and return in the same way ([journal](forks.md)).

### Large clusters

`ScaleThresholds` (`src/protocol/scale_thresholds.h`) holds these sizes.

| above | the protocol |
| --- | --- |
| 32 workers | Adds two rings of shortcuts inside each site, batches floods, and advertises only the rings' sessions, so a flood crosses a link a few times |
| 24 sessions | Closes those that were unused for 6 s, or for their first 2.5 s |
| 32 sessions | Refers a joiner to a random member. A joiner follows referrals for 3 s, and its second dial is always admitted |
| 8 replicas in a stage | Batches reports and orders for 1 ms per replica, and sends them along a tree of fan-out 4, compressed together on each hop. A new leader waits up to 6 s instead of 1 s for all reports. |
| 128 microbatches | Batches reports and orders for 20 µs per microbatch |

The median worker's sessions and control traffic follow its own microbatches, not the cluster. What still grows ([journal](control-growth.md)):

| what | with | [simulated](measurements-0.1.0.md#simulated) for 0.1.0, from 100 to 1,000 workers |
| --- | --- | --- |
| Every worker's table of link-state records | Workers | 0.5 kB per worker in the cluster |
| Every worker's flood traffic | Workers that join or leave per second | None without such changes |
| A leader's control traffic, memory and CPU time; its site's roots relay a third each | Replicas of its stage | 24 to 76 kB/s, and 0.8 to 3.9 MB |
| The sessions of the busiest worker, without faults | Workers, slowly | 32 to 63 |
| The sessions of a worker that all others name in `--join`, until it has referred them | Workers that start at the same instant | 99 to 716; no worker has over 87 that are older than 1 s |
| The sessions of a slow link's gateway | Workers of its site that send across the link | Few while the sites have equal shares of every stage |

## The commit rule

The rule is two pure functions in `src/protocol/commit/commit_rule.cc`. Missing evidence means "not yet".
A stage's leader issues a *receipt* for step n when all of these hold:

| condition | evidence |
| --- | --- |
| One state | A worker has computed it since the work was last declared void, and no two results for this or an earlier step differ. A checkpoint alone is no evidence, so uncommitted steps are computed again after a restart. |
| The update is audited | Two machines have computed the same state. |
| The gradients are audited | For each replica whose gradients are in the state, two machines have the same result for one of its microbatches, and it is the result that was summed. |
| Two copies | The state is fsynced on two machines' disks. |
| Two sites | If a replica with a working disk in a second site has the last commit, a second site has this one too. If none has it, the stage goes on for 9 steps while one catches up, and then waits. |
| Validation | At a validation step, the last stage has the loss of every validation microbatch. |

Workers are on one *machine* if their kernel's boot ID is the same, as in containers of one host. For virtual machines that share a
host, give them the same `--machine NAME`. Under `launch`, each worker stands for a machine.

| where there is no second machine | what counts instead |
| --- | --- |
| All reachable working disks are on one machine | Two workers' copies, or one if there is no other worker |
| All of a stage's reachable replicas are on one machine | Two workers' results, or one if there is no other replica |

The stages *agree* on step n when they have agreed on step n - 1 and each has a receipt such that:

- each state names the previous step's state as its parent;
- neighbouring stages have the same digests of all messages and of the feedback between them;
- a validation loss was computed from exactly these states.

Step n is *committed* once some worker has fsynced its record. A worker that has learned of the end of the run, by `farpipe stop` or a
failure, starts no further commit.

### The commit interval

States are saved at *checkpoint steps*: every `checkpoint.commit_every` steps, at snapshots and at the final step. The steps in between
are audited and agreed on as above, without the copies. Their losses are shown at once, but they enter `commits.jsonl` only when
the next checkpoint step commits, whose record makes theirs durable too. Digests do not depend on the interval.

| largest state of a stage, up to | 96 MiB | 192 MiB | 480 MiB | 960 MiB | 2,400 MiB | 4,800 MiB | more |
| --- | --- | --- | --- | --- | --- | --- | --- |
| default interval | 1 | 2 | 5 | 10 | 25 | 50 | 100 |

The 20M model commits every step, and the 1.3B model every 25th. Losing one replica costs no step. Losing all replicas of a stage costs the
steps since the last checkpoint step. `farpipe stop` saves them first.

### The end of a run

A run is finished once its final step is committed and mirrored, as are its pinned steps and origins, so any one site can then be released. Until then its phase is
`mirroring`, and no worker exits. Mirroring uses the sites that are reachable at that time. `farpipe stop` does not wait for it: a stage
that runs in one site has its last commit only there.

A worker that was away at the end cannot tell it from an outage. It prints that after 30 s, and finishes as soon as one of the
finished workers is started again.

## Retention

`train` and all workers keep the same steps:

| kept | setting |
| --- | --- |
| The newest checkpoint steps | `checkpoint.keep_last` |
| The newest snapshots | `checkpoint.keep_snapshots`, one every `checkpoint.snapshot_every` steps |
| The first snapshot, and older ones at intervals that double with their age | As many as fit in `checkpoint.history_mib` per stage, and at most two per doubling |
| Pinned steps, and the origins of the run's forks | |

At step 99,950 with room for seven older snapshots, these are 100, 51,200, 76,800, 89,600, 96,000, 97,600 and 99,200, then 99,600 to
99,900, 99,949 and 99,950.

A worker deletes a checkpoint only after it has fsynced a later commit record, and every stage is known to hold that later state.
Snapshots are mirrored in the background, to two disks in two sites. On a link that is too slow for all of them, the stages mirror the
same ones, and keep the newest mirrored snapshot and the one in transit. With two uncommitted steps and one that awaits its deletion, a
worker holds at most five steps besides those in the table.

The table covers the whole line of forks. When a holder leaves, each of these snapshots, pinned steps and origins is mirrored again.

A start with settings that would keep fewer or other checkpoints first pins the existing ones, and says so. The same happens once in
a directory that release 0.1.0 wrote. So only `pin --remove` frees their space.

## Checkpoints and copies

- Where no second replica can save, or its save takes much longer than the first, a worker of another stage stores the bytes.
- A copy counts only after all its bytes are on the disk and have its digest. A partial one resumes from any donor, and is deleted by a restart.
- Every load is checked against the digest, and so is every state that a worker sends from its disk in one pass. A damaged file is moved to `lost/`.
- After a restart, an uncommitted checkpoint counts as a copy only once it has been read. Committed ones are offered at once, and are read
  in the background.
- A worker stores copies for two other stages. Leaders avoid one that has more, is fetching its own state, or had a disk error recently, as
  long as the same site has another.
- If a disk holds up a copy for `runtime.disk_timeout_ms` in all, the state is sent to one more worker.

## Faulty hardware

Every sum of gradients carries the results of its contributors' audited microbatches. So the survivors can audit a worker that has died.
`runtime.audit_every` sets which steps are audited.

| finding | what happens |
| --- | --- |
| Two machines outvote a worker that had the same inputs | That worker is excluded by name and exits. All uncommitted work is repeated. |
| Two workers disagree on the same inputs, and no third decides | Both become *suspects*, which survives restarts. A third machine takes on the stage to decide, unless `runtime.rebalance_delay_ms` is 0. |
| A suspect's machine is the only one of a stage | Nothing commits on its results alone. A worker of another machine takes on the stage as its auditor, whatever its `--stage`. A suspect is cleared by one passed audit, or by the exclusion of its opponent. |
| A disagreement that lasts, also one with a lost worker, a checkpoint, the commit log or another stage; or a message that is refused again and again | The uncommitted work is repeated, after a delay that doubles from `runtime.replay_delay_ms` to eight times that. The sixth time in one step, the run stops with an error and keeps all files. |
| NaN or infinity | The task is repeated once. If it fails again, the run stops, naming stage, step and microbatch. |

## The memory bound of a worker

The bound is the sum of these terms, and is computed, not enforced. P is the number of values in a stage's gradient, about its parameter count.

| term | bytes |
| --- | --- |
| Three states, of the last commit and two steps ahead, with their packed weights | 3 x (state + 4 P) |
| The gradient sum; two with `training.update_delay` | 8 P |
| Encoded sums: 6 for each of 4 steps, and 8 totals for a replica that lags. A stage's only replica holds 3 | 32 x 1.5 P |
| A rounded gradient per thread, up to the number of stored microbatches | 2 P each |
| Activations | One microbatch, and `runtime.activation_memory_mib` or by default one per stage. By default a worker also uses spare memory for them |
| State transfers and cached blocks | 512 MiB |

A worker hosts further stages only as far as its memory allows. One that serves `farpipe export` reads one more state. `farpipe train` needs the
memory and the checkpoints of all stages.

## The subspace method

Boundary p has a projector `A` (`hidden_size` x `rank`) with orthonormal columns. Each stage has a
token-dependent offset `O[ids]`, its anchors.

    forward   Z  = (X - O_p[ids]) A      send quantize(Z), ids      X' = Z A^T + O_{p+1}[ids]
    backward  dZ = dX' A                 send quantize(dZ)          dX = dZ A^T
    dA = (X - O_p[ids])^T dZ  [stage p]  +  dX'^T Z  [stage p + 1]

### Anchors

Anchors keep whatever depends on the token alone off the link. Stage 0's anchors are its
embedding. Every other stage has a trainable table (`vocab_size` x `anchor_rank`) that starts as a
copy of the embedding, expanded by a fixed orthonormal matrix.

The tables are parameters that an uncompressed model does not have. `anchor_rank` is half the hidden size,
but a table has at most `4 x hidden_size^2` values, or 2^20 if that is more. Narrow tables lose more than a
standard model. By default, a run therefore has anchors only if they are half as wide as the model, or a quarter as wide with at least 128 columns.

| model | `anchor_rank` | extra parameters | default |
| --- | --- | --- | --- |
| `fenmark` | 256 | 7.3M, 36% | subspace |
| 1.3B, vocabulary of 32,000 | 520 | 116M, 9% | subspace |
| 1.3B, vocabulary of 128,256 | 128 | 115M, 7% | standard model |

### The projector

The projector learns from the task loss. Each step projects its gradient onto the tangent space,
takes momentum, orthogonalizes the direction, steps, and retracts by QR in fp64. Because every step
retracts, rounding cannot accumulate. `max|A^T A - I|` is measured at every update and load; above
1e-6 the state is neither saved nor used.

From scratch, the layers learn to write into whatever subspace they are given, and a fixed projector is nearly as
good. In a large step it therefore learns from a sample of the rows (`projector_row_interval`). AdamW scales each
coordinate's step by itself, so its subspaces start on coordinate axes (`axis_aligned`).

Trained weights have axes of their own. For the first `calibration_steps` the projector follows the activations' principal axes.
Even so, a subspace costs a trained model over 10% of loss, so trained weights get a standard model.

## The standard-model method

    forward   Z  = (X - M_p[ids]) A      send quantize(Z), ids      X' = Z A^T + M_p[ids]
    backward  as above

`A` is a rotation of full rank, and the entropy coder gives each axis the bits that it needs. Only if a step is
too small to carry that matrix, or `rank` is set, does `A` keep fewer axes, the principal ones. `M_p` holds running means of
the activations of up to 2,047 frequent tokens, and one mean for all others. It is the same on both ends,
travels in the version, and takes at most about 4% of the bytes.

At 8x a gradient has under 2 bits per value. The encoder subtracts each row's rounding error from the rows of the same token and of
similar contexts (`error_diffusion`), so that the errors partly cancel in the weights' gradients.

## Quantizers

| `quantizer` | `bits` | how it codes | use it when |
| --- | --- | --- | --- |
| `transform` (default) | 0.25 to 6 | Principal axes, prediction from earlier tokens, one step size per message, rANS entropy coding. The step is searched to fill the byte budget. Gradients are dithered | The links are the limit |
| `scalar` | 1 to 8, whole | Random axes, a uniform fixed-length code, one scale per token | CPU time matters more than loss |
| `rvq` | 0.25 to 6 | Random axes, residual vector quantization: subvectors of 8 values, 256 codewords per level | Comparing methods |
| `transform_rvq` | 0.25 to 6 | The same along principal axes, with more levels for the subvectors of higher variance | Messages must have a fixed length |
| `bf16` | 16 | Rounding only | Measuring the projection alone |

`transform` predicts each token's activations from the decoded activations of earlier tokens: the
same token, the longest repeated context, and the recent average. Only the residual is coded. It also rounds
activations more finely along the axes in which the gradients are large, because noise there costs more loss.

Gradients are never shrunk: `transform` is unbiased for each value, and the others scale each token so
that `<decoded, original> = <original, original>`. The backward pass treats the forward quantizer as
the identity, plus one term for the dependence of its step size on the activations.

Codebooks learn by k-means from statistics that are summed like gradients. One level changes per step,
and a codeword that nothing chose is replaced by a perturbed copy of the most used one. They are
versioned, saved and committed with the projector.

All quantizers but `bf16` adapt to the whole message, so a token's noise depends slightly on later
tokens, through the few hundred scales, means and weights of a message. Prefer microbatches of a
thousand tokens or more.

## Rank and bits

`ratio` picks them. The subspace method takes about `15 / sqrt(ratio)` bits, at most 5.5, and the rank that fills the rest. At
hidden size 512 that is rank 192 at 8x, 136 at 16x, 96 at 32x and 64 at 64x. Any that are set are kept. With both `rank` and `bits` set, `ratio` is not
enforced, and versions and feedback have 16 bits per element; this is how to compress a tiny model.
`bits` does not include a quantizer's scales and means.

## How int8 is quantized

Both factors of a product go through the same steps along its inner dimension:

1. **Balance.** A channel of the weights is divided by the square root of its relative norm, and the other factor's channel is multiplied
   by it. A large channel with small weights, which trained models have, then no longer sets the error of the rest.
2. **Rotation.** Each group of 64 is multiplied by a Hadamard matrix with fixed signs. That leaves the product unchanged, and makes an
   outlier 8 times smaller.
3. **Rounding,** with the largest magnitude of a block at 127. The right factor also keeps the sums of its byte pairs within 128, so that
   `VPMADDUBSW` cannot saturate. Each product adds an error of about 1%.

| product | a block with its own scale | rounding |
| --- | --- | --- |
| A layer's output and input gradient; the head's output | 512 features of one token, and of one weight row or column | To nearest |
| The head's input gradient | The same | Dithered |
| Weight gradients, without step 1 | 128 tokens of one feature | To nearest |
| Attention's scores and their gradients, without step 1 | One head of one token | To nearest |
| Attention's sums over tokens, with step 3 only | 64 keys of one query, or 64 queries of one key | Stochastic, to 7 bits |

Rounding to nearest would flush the many small values beside a large probability to zero. Stochastic rounding keeps their mean, and adds an unbiased error of
2 to 4% to a token's gradients. Its random numbers come from the data, so a step remains a pure function.

Integer sums are exact in any order, and scales are applied in one fixed order. A token's output never depends on later tokens.

A score's error grows with the norms of its query and key. From the first query whose estimated error exceeds 0.2, in powers of 2 of the weight, a head
computes the rest of its sequence in bf16, and its whole backward pass. That happens with large key or query biases, as in Qwen2.5, and makes that head slower.

Muon's orthogonalization and the codec's forward products stay in bf16 or wider. Sizes are padded to multiples of 64, so a head of 32 elements costs as much as one of 64.

## The method of the planner

1. **Profile.** Real steps of a one-layer model on random tokens give the CPU time of each task of the
   embedding, a layer, the head and a boundary, averaged over 6 s. As many copies run at once as the cluster would keep
   cores busy, within this machine's cores and a quarter of its memory. Each task gets 2 ms more for the
   worker's event loop. With `--teraflops`, the times come from the operations of the matrix products instead.
2. **Solve.** The run's own solver chooses the hosts and the shares. The step is the longer of the busiest worker's
   tasks, audits and updates and the busiest link's bytes, plus the part of the pipeline's fill, drain and exchange of sums that no work hides. A disk or a
   state's copy across a link bounds it too.
3. **Search.** Candidates give each site consecutive stages, in each order of the sites; or every site
   every stage; or one site everything. The best is improved by moving layers and workers. A stage gets
   two replicas where its site has enough machines, and a site that would only slow the run is left out.
4. **Lower the ratios.** Each boundary gets the lowest ratio that keeps the step within 2% of that with
   `--max-ratio` everywhere. `--max-loss-gap` tries 64, 32 and 8 as that limit. The estimate of the loss is
   fitted to the measured gaps, by each boundary's method, ratio and bits per value.

Nearly all of the command's time, 15 to 18 s for `fenmark` on a Zen 5 machine, is the profile.

## Alerts

`status`, the page and Prometheus show the same alerts, each with advice: errors first, and stragglers last. Above five alerts, the page has one line for each kind. `launch` prints one when it has lasted for about 4 s, and again when it ends.

| kind | raised while |
| --- | --- |
| `stalled` | A stage has no reachable replica |
| `isolated` | The answering worker is stalled and reaches no other site. The other sites may be advancing |
| `overdue` | Every stage is reachable, but the next commit is overdue |
| `unresponsive` | No worker answers, although their processes exist |
| `site_unreachable` | No worker of a site is reachable |
| `link_relayed` | A worker cannot connect to another that is up, so other workers relay its traffic |
| `worker_unreachable` | A worker is down, paused, cut off, or waiting for its data. While its stage has another replica, it leaves the list after 24 hours, or as soon as another worker has its address |
| `worker_error` | A disk is full, failing or hung, or a replica cannot catch up |
| `worker_excluded` | A worker's results differed from those of two others |
| `history_unmirrored` | A pinned step or a fork's origin is not yet on two disks in two sites, as far as the workers allow |
| `pin_lost` | No reachable worker holds some stage of a pinned step |
| `loss_creep`, `boundary_creep` | The training loss, or a metric of a boundary, has stayed well above its best level, beyond its noise. A boundary's best level dates from the start of its workers |
| `score_creep` | The attention scores of a stage of an int8 run are above their limit |
| `straggler` | A worker has computed at less than 65% of its own usual speed for about 3 s of work, until it is back at 80%. A machine that has been slow since its worker started is not a straggler |

## Auditing a run

    farpipe verify runs/fenmark                         # the output directory of a run
    farpipe verify copies/s0a copies/s1a --all-workers  # state directories, or copies of them

`verify` writes nothing and is safe on a run in progress. It exits with status 1 if it finds a violation.

| promise | what is checked |
| --- | --- |
| 1. Whole steps | Every commit log is an intact hash chain from the run ID, and all logs, `commit` events and `commits.jsonl` agree. Every checkpoint has its digest, and is the committed state of its step. The states of one step have the committed parents and exchanged the same messages. No worker deleted a state before a later commit. Every stage of the last commit is on a disk |
| 2. Codec versions | Each message was decoded with the version that encoded it, for the task that it was encoded for. Both directions of a boundary used one version in each step |
| 3. Exactly once | The sums of each update are disjoint and cover all microbatches. Repeated tasks gave equal results |
| 4. Progress | Each worker committed consecutive steps. The longest time between two commits is reported |

Event logs rotate, a power loss takes their last lines, and a destroyed machine leaves none. So missing evidence is counted in the
output and is no violation, with two exceptions: lines removed from the middle of a log, and a missing state of the last commit when
all workers are given. Results that differ in a committed step are a violation, unless an audit discarded them: the step was
computed again afterwards, or the result is an excluded worker's state. Those are notes. A violation names the worker that may have caused it,
if one was excluded later. The logs cannot show that such a step is right, for example when the other side of a partition committed it;
`farpipe train` can.

The digests detect damage, bugs and edits. They are not signatures: whoever rewrites every file consistently is not detected.

To see promise 2 at work, give `launch --faults` the action `wrong_codec`. The next activation that each target receives then names
an unknown codec version, with a valid checksum. The worker logs a `refuse` event, the message is computed again, and `verify` counts the refusal.

## The simulator

`tests/simulation` runs the real protocol, store and stage code, on a model whose tasks take microseconds, under a seeded clock,
network and disk. A seed chooses the run (1 to 4 stages, 1 to 12 microbatches, quantizer, update delay, validation, commit interval), the cluster (1 to
4 replicas of unequal speed, 1 to 3 sites, links), the runtime settings and the faults. One run in twelve has up to 32
microbatches and 8 replicas. These runs, and half of the others, lower the thresholds of the protocol's paths for large clusters. One seed in 17 has one
computing site and two or three sites of standbys.

    make simulate                                           # 2,000 seeds on every core
    build/tests/simulation/simulate --seed 5000 --count 200000
    build/tests/simulation/simulate --count 2000 --faulty-worker  # faulty hardware in every seed
    build/tests/simulation/simulate --seed 1234 --trace     # every event, then each worker's status
    build/tests/simulation/simulate --scale 100 400         # goodput, sessions, traffic and fault gaps
    build/tests/simulation/simulate --scale 400 --dial-delay-ms 4000  # the same, with slow first connections
    build/tests/simulation/simulate --fixed-batch 100 400 --count 3   # the step with 64 microbatches
    tests/simulation/plant_bugs.py                          # shows that planted bugs are caught

| part | faults |
| --- | --- |
| Process | Kill (also inside a disk operation), pause, clock jump, change of speed, join, leave, replacement by an empty machine |
| Disk | Power loss that drops or tears unsynced data and directory entries; wiped, stale, damaged, full, failing, flaky or hung |
| Network | Two-way, one-way and partial partitions; blocked inbound connections; session resets; stale or damaged codec versions; states damaged in transit |
| Hardware | A worker whose gradients, updates, messages or rounding are wrong. It dies between its sum and its audit; its stage or the whole cluster restarts; a correct replica keeps its wrong result while the others commit; and after a run has stopped for it, it restarts first |

Every third seed runs a second campaign, in which a user also forks the run up to four times, rolls it back, undoes that, and pins
steps. Some workers miss each fork. Each run has its own reference and the checks below, and no worker may delete a pinned state.

A fault strikes one machine, a stage, a site, a random subset or all, and faults overlap each other and recoveries.

| checked | rule |
| --- | --- |
| After every disk operation | Each durable commit record equals the single-process trainer's. No log goes back. No committed state is deleted before a later checkpoint step is committed on the same disk |
| At a step's first commit | Every stage's state is durable, at that checkpoint step or the next. It is on two disks, and in two sites if the stage has a current replica in a second one. Only a machine's own fault, or one of the network, in the last 10 s excuses it from holding a copy |
| When a worker finishes | The final step is in two sites, with the same excuses |
| At every event | The checks of `farpipe verify`; a receipt or a commit is durable before it is announced; no correct worker is excluded |
| While faults last | Every connected group of healthy workers that covers all stages commits another step |
| Once faults stop | The run finishes and every worker exits |

`tests/simulation/scenarios` holds named cases on the `fenmark` topology, with the 20M model's job durations and transfer sizes. Others have
states that take longer than any timeout to read, write or send, and one mirrors a sparse state of over 4 GiB.

## Wire protocol

Version 6. Every connection is TCP with TLS 1.3, `TLS_AES_128_GCM_SHA256`, ECDHE and an external pre-shared key: the identity is `farpipe`,
and the key is the SHA-256 of `farpipe pre-shared key 1`, a line feed, and the secret. Inside TLS, everything is a frame:

| field | size |
| --- | --- |
| header size | 4 bytes, little-endian; at most 1 MiB |
| payload size | 4 bytes, little-endian; at most 128 KiB |
| header | one MessagePack value; a struct is the array of its fields |
| payload | raw bytes |

A session between two workers is two connections, opened by the same side: one for control frames, and one for data and, behind it,
background transfers. They begin with these headers, declared in `src/transport/handshake.h`:

| order | sender | control connection | bulk connection |
| --- | --- | --- | --- |
| 1 | client | `Greeting`: protocol version, purpose, random session ID | `Greeting` with the same ID |
| 2 | server | its protocol version | |
| 3 | both | `Hello`: name, incarnation, uptime, definition, numerics fingerprint, data digest if known, forks, the earlier run that is being replayed and, from a new worker, the settings that it was given. A worker that is not ready for sessions says what it waits for. A worker that can adopt the peer's run closes the connection and restarts in that run | |
| 4 | the larger name | `HandshakeVerdict`: accepted, or the name is held by another live worker | |
| 5 | the smaller name | `HandshakeVerdict`: the same, or already connected, which settles simultaneous dials | |

After that, a header is a `Packet` of `src/protocol/messages.h`, and an empty frame is a heartbeat. A session is closed when a frame is
malformed or too large, when more than 64 MiB wait to be sent, when neither connection delivers a byte for `runtime.peer_timeout_ms` and
12 round trips, or when one of them delivers none for 20 times `runtime.peer_timeout_ms`. A handshake has 6 s; at most 1,024 connections, or an eighth of the descriptor limit,
may be unauthenticated at once, and beyond that the oldest is closed.

A client such as `export` sends a `Greeting` with the purpose "query" and one `Query` of `src/monitor/worker_client.h`. The worker sends
its protocol version, the pair [error text, body size], and the body in the payloads of further frames.

With the purpose "stable query", the protocol versions may differ. The request is then the text `status`, `alerts` or `stop`, and the body is the
object of `status --json`. No release changes this exchange.
