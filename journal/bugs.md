# Known bugs

The bugs of release 0.3.0 (1ddc3b9) and later finds, with their present state. Promise IDs are those of [promises.md](promises.md).
Each fixed or attempted bug has a file `bug-ID-*.md`, which also names the limits of its fix. IDs from 50 on were found by testing the fixes,
those from 400 on in 074dfce0, and those from 500 on in the later work. [promises-0.4.0.md](promises-0.4.0.md) has further promises.

|ID|state|promise|bug|
|---|---|---|---|
|F1|fixed|B1, P44|A `--fork-at 30` that is left in a worker's command line forks again after `run.toml` is edited. A live fork at step 185 rolled the cluster back to 30|
|F2|fixed|B1, P87|With such a command line, one flipped bit in one machine's token file, or a new shard, rolls the cluster back, and it trains on the damaged data|
|F3|fixed|B1, P42|`fork` without `--fork-at` rolls back to a snapshot while a stage's holders are down, or directly after another fork, and exits 0. It does so without any fault if a stage's workers are reached only by relay|
|F4|fixed|P41, P43|A stage-0 worker forks from its own stale history before it asks a peer. The cluster splits into two runs with health `ok`, or continues an abandoned line, or locks the worker out|
|F5|fixed|B1, P41|Forking a copy of the state directories rolls back the original cluster, through the addresses in `metadata`|
|F6|fixed|P52, P65|`fork`, `stop` and `status` with a directory act on whichever run has its `address` now: the original of a copy, or a later run|
|F7|fixed|P21, P27|New workers with a fork's own configuration meet each other first, and train a second run from step 0|
|F8|fixed|P42, P43|`fork` reports success and ends every worker if `run.toml` or the secret file changed since their start, or if it sets `int8_version = 1`. So does a deleted working directory, or `--` in the command line|
|F9|fixed|P39, P43|`farpipe pin DIR`, even as a listing, takes the lock during a switch, and the worker exits 1|
|F10|fixed|P48, P92|After a confirmed rollback, `export`, `evaluate` and `status` by directory answer from the abandoned line, for good if a worker missed the switch|
|F11|fixed|P40, P50|Removing `parents/` after an interrupted rollback loses pins, or the commit log|
|F12|fixed|P26, P127|In a forked run, a stage-0 worker that restarts before its data is mounted fails an invariant and exits 1|
|F13|fixed|P52|`stop` exits 0 while the run continues: through a starting worker, after a fork, or if a fork arrives while it saves. `stop A,B` skips a site that was just cut off|
|F14|fixed|P17, P52|A worker that was cut off during a `stop` later stops the resumed run|
|F15|fixed|P45|An explicit `--set` of an earlier value is silently ignored|
|F16|fixed|P41, P44, P48|A pinned step is "not retained" for `fork` and `export --step` once a rollback's new line has passed it. After stage 0's machine or site was replaced, `--fork-at` refuses a retained step, or waits without limit|
|F17|fixed|P39|`pin` accepts a step that no worker stores|
|F18|fixed|P39, P127|`pin` as root leaves an unprivileged worker with a lasting disk error|
|F19|fixed|P15, P17|A backup from before a rollback, copied over one state directory, ends every worker|
|F20|fixed|P116|`launch` with renamed workers silently recomputes the run from step 1|
|F21|fixed|P74|`verify` reports a violation of promise 1 during a live fork|
|F22|fixed|P42|Known: a fork's disk check counts the checkpoints that it will link as free, and the disk fills|
|F23|fixed|P41, P46|`fork A,B` on two rival forks takes the history of one and the origin of the other, and `verify` passes. `export` of both sides' directories mixes them too|
|F24|fixed|P46, P84|Workers without `--stage` accept a fork to data of another tokenizer, and train on it|
|F25|fixed|P39|A pin in a cut-off site is confirmed without a warning, and the other sites delete a stage of that step|
|F26|fixed|P52|`stop` discards the computed steps after 120 s if one replica has just restarted|
|F27|fixed|P42|`fork` accepts a fork after which the workers no longer cover all stages, for lack of memory or data|
|F28|fixed|P27, P71|During a switch, `SIGTERM` is lost, `launch` can exit 1, and the trace is truncated. Directly after `fork`, `stop` and `export` by address fail|
|F29|fixed|P52|An address list over 255 bytes is refused, and `stop` exits 1 if its reply is large|
|F30|fixed|B4|A lagging site's replay takes a healthy site back to the earlier run, where it can stall for good|
|F31|fixed|P39|On a stopped cluster, `pin A --remove` and then `pin B --step 30` prints "pinned", and the restart deletes the step. `pin` adds no new tag for a step that is pinned locally|
|F32|fixed|P21, P44|After a finished fork, the same `--fork-at` with other `data.train` makes a later stage that starts first resume the old fork and exit 0. Only stage 0 compares data|
|F33|fixed|P39|`pin A B` on two different runs confirms a pin that the run with fewer forks ignores. It compares no run IDs|
|F34|fixed|P74|`verify` passes a truncated checkpoint in `pinned/`, which it does not read|
|F35|fixed|P40|An interrupted undo of a rollback deletes the pins that it restores|
|F36|fixed|P39|After two rollbacks, `--fork-at` takes a discarded step instead of the pinned one|
|F37|fixed|B1, P45|A fork ignores `validation_microbatches`, and the repeated command rolls back at every start|
|F38|fixed|P42|`fork` exits 0 and stalls the run if `parents/` links to another file system|
|F39|fixed|P43|`fork` ends every worker if the `--trace` directory was moved|
|F40|fixed|P74|A fork restores a quarantined checkpoint|
|F41|fixed|P39|F18 remains in a state directory that root owns|
|F42|fixed|P74|`verify` reports a false violation after an interrupted switch|
|F43|fixed|P43|An unreadable TensorBoard file or `commits.jsonl` blocks a fork|
|F44|fixed|P42|A fork's disk check fails if a checkpoint is deleted meanwhile|
|F45|fixed|P43|Commands are refused a connection during a switch|
|F50|fixed|P44|`--fork-at` waits without limit if a stage has only guest replicas|
|F51|fixed|P45|A return to earlier `data.*` options is silently ignored|
|F52|fixed|P44, P87|A new `--fork-at N --set data.train=B` counts as used, and training continues on the earlier data|
|F53|fixed|P39, P92|`--fork-at N` and `--step N` take an expired step in `parents/` instead of the abandoned pin of that step|
|F54|fixed|P44|A worker that missed a rollback to step N blocks a fork of the data at N|
|F55|fixed|P44|An empty replacement of stage 0 with `--fork-at` waits without limit beside running workers|
|F56|fixed|B1, P42|`fork` through a worker that waits for its data rolls the cluster back|
|F57|fixed|P116|`launch` with only stale workers silently recomputes commits|
|F58|fixed|P1|With `update_delay`, the second step of a fork to another precision depends on a restart|
|F60|fixed|B1, P87|A joiner with the cluster's `--fork-at` and an incomplete copy of the data rolls the cluster back|
|F61|fixed|P21, P41|A stale worker with a guest stage forks alone|
|F62|fixed|P53|After a downgrade to 0.3.0 and a fork there, a stale `run.backup.json` makes the directory be refused|
|F70|fixed|B1, P42|A `fork` that failed on a directory's `fsync` takes effect at a later restart, and rolls the cluster back|
|F75|fixed|B1, P42|`fork` through a restarted worker that reaches no peer rolls the cluster back to its stale step|
|F80|fixed|B1, P87|After a later fork, a joiner with the cluster's old `--fork-at` and incomplete data rolls the cluster back|
|F81|fixed|P21, P41|A stale worker without `--stage` that starts 5 s early with `--fork-at` forks alone, which splits the run|
|F82|fixed|P44, P87|An empty stage-0 worker ignores a new `--set data.train` if a fork has the same step and settings|
|F83|fixed|P41, P48|After an identical fork is repeated, a fork at the abandoned pin replays, and stalls without the earlier data|
|F86|fixed|B1, P44|Dropping one of two `--set data.*` options beside a leftover `--fork-at` rolls back|
|F87|fixed|P39|`pin` refuses a stored snapshot if all its holders take 3 s per `fsync`|
|F96|fixed|B1, P43|Moving one worker's token files repeats an earlier fork|
|F97|fixed|P15, B1|A backup of an earlier fork that is copied over its directory mixes two runs|
|F98|fixed|P44, P48|A new `--fork-at` at the step of an earlier live fork is ignored|
|F106|fixed|P48, P92|A backup that is updated across a rollback yields the abandoned line|
|F109|fixed|P21, P41|A stale worker with a new address forks alone|
|F110|fixed|P21, P44|An empty worker that met a stale worker never counts in the fork's survey|
|F200|fixed|P21, P130|Two empty replacements that start before a forked or upgraded cluster train a second run from step 0, and both sides report health|
|M205|fixed|P131|After the loss of every machine, the same commands start at step 0 without a word. An empty replacement of a diverged run advises starting another|
|F111|fixed|P74, P40|After a fork with a hung disk, the fork's events go to the parent's log|
|F112|fixed|P44, P18|The advice of a waiting fork drops the configuration file's settings|
|F114|fixed|P44, P48|A rollback to the step of an earlier data fork is ignored|
|F115|fixed|P44, P46|Options that name the data of a replaced live fork are ignored|
|F120|fixed|P48, P92|A backup with two abandoned log segments yields the abandoned line|
|F121|fixed|B1|Moving a data path into the configuration file repeats an earlier fork|
|F122|fixed|P44|A rollback to a data fork's step is ignored if the command has a local data path|
|F123|fixed|P42, P52|A `fork` that a concurrent `stop` refuses leaves the last commits in only some logs until a restart|
|F126|fixed|P44, P48|A rollback is ignored if its options equal an earlier fork's, except that the file now names that fork's data|
|F127|fixed|B1, P43|Moving a validation file repeats a fork that inherited its training data|
|F201|fixed|P48|A rollback without `--set` keeps the abandoned fork's settings, such as the learning rate that caused the trouble|
|F210|fixed|P74|After a fork, no command audits the events of earlier runs; after a migration, nor those of the current fork|
|F211|fixed|P48, P92|F106 in a directory of release 0.3.1 whose `parents/` was removed|
|F212|fixed|P72|A finished worker that meets a rival fork exits with 0, and names a site that no longer has the final step|
|F213|fixed|P48|A worker that was restored from a backup before a fork counted in a paused fork's majority, so a second fork split the run|
|F214|fixed|P154|A refused start migrates a forked directory of release 0.3.1|
|F215|fixed|P154|A state directory that missed a rollback of release 0.3.1 migrates without pinning the abandoned steps, and retention deletes them|
|F280|fixed|P154|A worker that missed a rollback of release 0.3.1, and migrates before it meets a worker that has it, does not pin the abandoned steps|
|M1|fixed|P13|Workers exit 0 with the final step in one site if the other's disks are full. Releasing the first site loses the model|
|M2|fixed|P13, P111|Without any fault, a small site's worker stores 8 stages instead of 3 and fills its disk, and M1 follows|
|M3|fixed|P13|A site that was away at the end exits 0 without the final step, after the manual's own recovery|
|M4|fixed|P13|Workers exit 0 before a slow site has logged the final commit, and `export` there writes step 350 of 400|
|M5|fixed|P13, P65|`status DIR` says `finished` for a final step that is not mirrored|
|M6|fixed|P27|The manual's retirement check passes while the new worker lacks a stage, and the run replays from step 1|
|M7|fixed|P27, P37|It also passes while snapshots are on one machine, and they are lost|
|M8|fixed|P27, P39|A dead disk still counts as a pin's mirror|
|M9|fixed|P27, P67|`history_unmirrored` is missing if there is no copy target, if a leader's reply is late, and just after a retirement|
|M10|fixed|P39|Known: a pin that a rollback abandoned is not mirrored again, and is lost without an alert|
|M11|fixed|P38|Snapshots that are announced as "now pinned" are deleted if the same change of settings was made before|
|M12|fixed|P38|A shorter `commit_every` deletes the `keep_last` checkpoints without a pin|
|M13|fixed|B1|Known: damage to an old commit record takes the last commit back (603 to 19), also if each log loses another record (`DISTINCT=1`)|
|M14|fixed|B1|Known: a kill between two log segments ends the log at a step that no stage saved|
|M15|fixed|P12|A finished run whose final state is damaged everywhere exits 0 without a replay|
|M16|as decided below|P7|Commits rest on one machine while a second is reachable with a full disk. See "Promises that conflict"|
|M17|fixed|P37|With 50 ms per `fsync`, new checkpoints starve the mirroring of pins|
|M18|fixed|P35, P111|A worker that hosts no stage never deletes its copies|
|M19|fixed|P12, P14|Intact checkpoints are ignored after read errors at a start, or on a read-only disk, and the run replays from step 1|
|M20|fixed|P15|One damaged file prevents resuming for good: an unreadable log segment, a log that is cut before a fork's origin, a digest in `commits.jsonl`, the tokenizer's copy, `run.json`, or every copy of the record of the forks|
|M21|fixed|P67, P112|Failing log appends raise no alert, and checkpoints pile up|
|M22|fixed|P16|A worker writes to a directory before it has the lock, and forks one of a newer format before it refuses it|
|M23|fixed|P2|Every save fails on a device with sectors above 4 KiB|
|M24|fixed|P13|A 3 s link outage, a restart or a fork at the end finishes the run with a stage in one site, although both are reachable|
|M25|fixed|P13, P94|The tokenizer is not mirrored, so releasing stage 0's site loses it|
|M26|fixed|P25, P37|A site that returns after an outage deletes its newest checkpoints before it has later ones|
|M27|fixed|P13, P39|Checkpoint files that are deleted under a running worker still count as a mirror|
|M28|fixed|P15|A checkpoint whose commit record is damaged in every log cannot be used, and a new `commits.jsonl` ends before that record|
|M29|fixed|P38|M11 remains on a cluster after an offline `pin --remove`|
|M30|fixed|P38|A worker that was down during a change of `[checkpoint]` pins deleted steps|
|M31|fixed|P38|Undoing a short rollback creates pins|
|M32|fixed|B1|Read errors at a start remove the intact last log segment|
|M33|fixed|B1|A restart on a full disk hides the log and the checkpoints|
|M34|fixed|B4|After step 2,048, a damaged record in the only worker's log blocks a replacement|
|M35|fixed|P92|One unreadable old checkpoint breaks commands on intact steps|
|M36|fixed|P38|A snapshot that is unreadable during a change of `[checkpoint]` is deleted|
|M37|fixed|B1|A write error during recovery erases commit records|
|M38|fixed|P74|`verify` rejects a torn append of two segments|
|M39|fixed|P12|M19 remains in `train`|
|M40|fixed|P15, P45|A flipped bit in `run.json` prevents resuming, or changes a fork's settings|
|M41|fixed|B1|A worker drops the records before a gap in its peer's log|
|M42|fixed|P39|A read error during a rollback leaves a pin without its record|
|M43|fixed|P1|A replay is not checked against a repaired record|
|M44|fixed|P7|A stop's commit outside the commit interval is not copied again|
|M45|fixed|P13|The end of a run does not name a snapshot that nobody can read|
|M46|fixed|P13|The last line can list a site whose disk failed a second earlier|
|M47|fixed|P34|A `metadata` file that is unreadable for over 10 s loses its exclusions|
|M50|fixed|P13|After two restarts, an emptied site exits 0 without the final step|
|M51|fixed|P13|On a finished directory of 0.3.0, a worker names its own site as the only holder|
|M52|fixed|P14|A damaged abandoned pin prevents the end of the run|
|M53|fixed|P13, P94|A damaged tokenizer is replicated, and counts as a mirror|
|M60|fixed|P38|A read error on `retention` during a change of `[checkpoint]` deletes the newest snapshot without a pin|
|M70|fixed|P13, P39|Restarted workers of a finished run exit 0 before new pins are mirrored, if that takes over 5 s|
|M71|fixed|P39|`pin` gives no warning if the only other disk is read-only|
|M85|fixed|P38, P13|A returning worker with a damaged `retention` file pins steps that other stages have deleted, which raises `pin_lost`|
|M90|fixed|P13, P7|A state that is damaged in memory counts as a verified mirror|
|M96|fixed|P12, P116|`launch` calls a run finished whose final step is damaged|
|M97|fixed|P74|`verify` reports a false violation on a run in progress|
|M98|fixed|P39|A pin in `parents/N` is confirmed, and lost with `parents/`|
|M106|fixed|P39|The replication of one pin confirms another|
|M123|fixed|P74|`verify` reports a false violation while a worker's log append is pending|
|M202|fixed|B1|New workers count as copies while they fetch the commit log, so losing the old site takes commits back|
|M206|fixed|P15|An older backup that is copied over a directory, or a damaged record, hides intact checkpoints from readers|
|M203|fixed|P72|Workers exit 0 with the final step or a snapshot in one site, and such a snapshot is not always named|
|M210|fixed|P72|A finished `launch` says "already finished" without refilling a wiped or stale site, or mirroring a pin that was added after the end|
|M211|fixed|P15|A backup that spans the first `launch` of a `fork --output` copy is refused as a run of `train`|
|M212|fixed|P13|A lone restart exited with 0 on its `finished` marker|
|M213|fixed|P15|A migrated log has no `commit_copies/`, so after one damaged byte `export` silently gives an earlier step|
|A1|fixed|B4|A read error on one worker's token file makes every worker exit 1. Known: so do two unrelated transient errors of one microbatch|
|A2|fixed|B4|One worker's hung token read, or hung compute thread, stalls the run without limit|
|A3|fixed|B4, P27|A stage whose only replica is a guest is lost at a restart or a fork, and the run stalls for good|
|A4|fixed|D9|One HTTP connection without the secret grows a worker's memory without bound|
|A5|fixed, and as decided below|B4, P23|A worker with a slow network, or in a crash loop, stays the target of a stage's second copy, and commits stop|
|A6|fixed|B4, B8|Known: a third replica behind a slow link takes the run from 18 commits per second to 0.2|
|A7|partly fixed|B4, P105|Validation no longer takes quadratic time in its microbatches. With thousands of tiny training microbatches, workers still take several times the CPU time of `train`, now a quarter less. That is a bounded factor. Each retained checkpoint also adds about 0.1 ms to a step. Neither has a test ([journal](bug-a7-many-validation-microbatches.md))|
|A8|fixed|P21, P26|A restarted worker exits 1 if one `--join` address now belongs to another run or has an old secret, and its peers are not up yet|
|A9|fixed|D9|Idle connections to a proxy port of `launch` end the run|
|A10|as decided below|P13|Known: a worker that was away at the end waits without limit. See "Promises that conflict"|
|A11|fixed|P103|`launch` fails under a directory whose name is not UTF-8|
|A12|fixed|P58|Known: a recorded handshake allows guessing the secret offline, and a secret under 16 bytes only gives a warning|
|A13|fixed|P26, P18|A worker without `--stage` that restarts before its data is mounted never retries, and never prints a data error. Files that a worker does not need hang or end its start, and a replay waits silently for deleted initial weights|
|A14|partly fixed|B4, B8|Known: a lost fork origin stalls until the earlier run's data returns, which no program can avoid; `ChooseHosting` can cycle until a guard ends it, with no known cause or reproduction. A worker at 10% speed no longer shows a loss ([journal](bug-a14-suspended-launcher.md))|
|A15|fixed|B4, P63|A path-MTU black hole on one replica stops the run without limit, and one silent connection stops it for 30 s instead of 1.5|
|A16|fixed|P60|A `--join` host name with one address per machine isolates every worker|
|A17|fixed|P108, P110|The memory estimate omits a step's messages, so a worker with the documented memory crashes. `--memory-mib` is exceeded twofold without a warning|
|A202|fixed|P110|With the defaults, the 1.3B job on 32 GiB gets no memory for activations, and is 1.7 times slower, without a notice|
|A203|fixed|P111|The disk check asks for far more than the real peak, which is unknown. Its poll rebuilds every `StageEngine` every 5 s|
|A201|fixed|P170|A stage that has lost all replicas stalls until an operator adds a worker, although a survivor could host it|
|H220|fixed|P170|One faulty machine that is cut off takes over all stages and commits wrong steps, which end the run when it returns|
|H230|fixed|P1|Steps commit unaudited while an auditor that no machine can replace is in a crash loop|
|H231|fixed|P1, P170|Exactly half of the machines, such as one of two, take over without audits (the rest of H220)|
|H232|fixed|P1, P170|Restarted workers that are cut off count only themselves, and so take over as a majority|
|H233|fixed|P1, P163|A stage commits up to 16 unaudited steps while its withdrawn auditor returns, or while a minority's second machine catches up|
|H271|partly fixed|P74|`verify` reported a divergence on a correct run for the effects of an excluded worker: an abandoned replay, an unused codec version or unused validation messages. It now traces what each commit used. It still rejects such a run if the logs are of an earlier release, or if that worker contributed to the step's commit and no sound result shows that it was right then ([journal](bug-H271-abandoned-replay.md))|
|H275|fixed|B4|Just after a takeover, all stages can return to step 0 for a moment, and a promoted standby then drops its only state. See bug-H275-summary-before-the-standby.md|
|M270|fixed|P65, P241|`status` shows the workers of a relay site as `catching_up` for ever ([how it was found](independent-check-scale.md))|
|M230|fixed|P13|A restart of a snapshot's holders at the end of a run leaves it in one site|
|A230|fixed|P13|Two workers that were down at the end of a run repeat its steps|
|A240|fixed|B4|On separate machines, the 1.3B job had not resumed 8.7 steps' time after the loss of a site, because it replayed every step. See bug-A240-large-standbys.md|
|A290|fixed|B4|On 500 machines, the step that is open when a site is lost stays on the one or two workers that took each stage over. The simulated gap fell from 17 to 4.7 steps on 480 workers, which still misses the target of 3. See bug-A290-open-step.md|
|A292|fixed|B4|On 192 machines, steps 5 and 6 can take 6 to 12 s instead of 3, because the gateways move to the new reserves. One clean pair of runs supports the fix. See bug-A292-moving-gateways.md|
|H290|fixed|P9|After a late report, a step can commit on two disks of one site, although a second site has a current replica. See bug-H290-late-report.md|
|A291|fixed|P111|After a takeover, a worker held more states than the disk check counted ([journal](bug-A291-disk-check-after-a-takeover.md))|
|S290|open|P120|`plan` predicted 33 s per step for the 1.3B job on Zen 4 machines that take 52. Its profile has changed since, and one wide layer on shared cores showed no constant error. It needs a prediction and a run on the same idle machines, so it has no test ([journal](bug-S290-plan-underestimates-the-large-job.md))|
|A226|fixed|P170|After most workers have drained, the rest wait for a takeover as if they were cut off|
|A18|fixed|B4, P116|Failed output ends the run: a closed terminal, a full log, or a moved `tensorboard/`. An unread pipe stops `commits.jsonl`, and commands whose output is lost exit 0|
|A19|fixed|P22|An emptied worker leads before it has the log, which stops commits late in a run. A transfer that outlasts 8 steps restarts for ever, without an alert|
|A20|fixed|B4, P23|Network probes saturate a link under 770 kbit/s. A worker with a slow network stays the relay of others|
|A300|fixed|P160|After an exclusion, no drain committed, and a draining cluster waited for the excluded worker ([journal](draining.md))|
|F301|fixed|P304|`SIGTERM` during a fork appended the fork's commits to the earlier run's `commits.jsonl`|
|M302|fixed|P300|A worker said that it had drained although it could not read a pin that no other disk had ([journal](draining.md))|
|A303|fixed|B4|An empty worker with an archive exits with `bad_function_call` if it fails to record a fork|
|F304|fixed|P300|A fork ends a drain with "Interrupted", without the advice to keep the state directory|
|M305|fixed|P300|A drain within 5 s of `pin` did not hand over an abandoned step ([journal](draining.md))|
|F310|fixed|P132|A worker that restarted as a paused one saved a copy that its leader had ordered before. `test_other_workers_continue_without_a_paused_one` met that once on overloaded cores|
|A311|fixed|B4|`launch` ended a finished run with status 1 if a worker that was started by hand still held its directory under `workers/`. `test_wall_clock_skew_and_jumps_affect_nothing` met that once|
|A312|open|B4|In one trial on 192 machines, step 1 nearly stalled for 20 s beside a machine whose connections kept timing out. The cause is not known ([journal](where-the-time-goes.md))|
|A21|fixed|P58, P103|Messages outgrew 1 MiB with thousands of snapshots or 240 stages, which crashed the sender ([journal](bug-a21-message-sizes.md)). A step's cost still grows with the retained checkpoints; see A7|
|A22|fixed|P106, P17|`fork`, `train` and `worker` deadlock or exit if a thread cannot be created|
|A23|fixed|P26|A restart on a nearly full disk caps a worker at three stages for good|
|A24|fixed|P52, P115|Ctrl-C under `throttle` kills `train`, which loses its computed steps|
|A25|fixed|P17, P18|A worker whose `checkpoints/` is removed commits nothing until a restart|
|A26|fixed|P27|A healthy replacement with an empty directory exits 1 if it has the name of an excluded worker|
|A27|fixed|D9|Clients that send CONNECT exhaust the descriptors of `launch`'s proxy|
|A28|fixed|P118|An injected fault's end also ends an overlapping one|
|A29|fixed|B8|A late move of a microbatch stalls a step for 2 s|
|A30|fixed|B4|A new worker waits for commit records on a hung disk|
|A50|fixed|P26|Workers that retry their data start a new run on partly copied files|
|A51|fixed|B4|After a fork, the run waits 10 minutes for a worker whose jobs are known to hang|
|A60|fixed|B4|Closing the controlling terminal ends the process with `SIGHUP`|
|S203|fixed|P161|Replaced machines keep `farpipe_healthy` at 0 for 24 hours, and `status` shows no speed until the first commits of a large job|
|M223|fixed|P160|A drain does not hand over the pin of an abandoned run|
|M224|fixed|P160|A worker that is cut off for a moment says "Drained" without a handover|
|M225|fixed|P72|The end of a run counts the copies of a draining worker|
|F221|fixed|B4|After a takeover of stage 0, every fork is refused for lack of the data|
|F228|fixed|P161|A cut-off machine that has taken nothing over forks from its own old commit without `--fork-at`, which rolls the others back|
|F222|fixed|P161|A cut-off side that has taken over forks from its own old commit without `--fork-at`, which rolls the others back|
|A200|fixed|P160|`SIGTERM` ends a worker at once and saves nothing, so a spot machine's notice is unused|
|A70|partly fixed|B4, P112|A fork froze a worker whose disk hung. Its restart still blocks while a thread is in an uninterruptible wait of the kernel. No test of that: it needs a frozen mount ([journal](bug-a70-fork-with-a-hung-disk.md))|
|A71|fixed|B4, P12|With 1 s per checkpoint read, a restarted fork alternates with its replay and commits nothing|
|A72|fixed|B8|A machine whose network has recovered regains its roles a second later for each peer whose probe had timed out|
|A73|fixed|B8|After two quick losses, a stage's only replica can be replaced by two new ones, which costs a transfer|
|A90|fixed|B4, P18|A state that is damaged in memory stalls its only replica's stage, with a wrong cause|
|A91|fixed|P30, P1|A replica whose replay contradicts the commit log goes on to commit alone|
|A100|fixed|B4|An empty replacement is refused the `[checkpoint]` settings that the run uses|
|A113|fixed|P92|`evaluate` and `export` fail on a cluster whose steps are faster than a query|
|A114|fixed|B4, P103|An empty worker joins with more retained checkpoints than the limit, and slows the run|
|S1|fixed|P66|After a restart, a run that cannot commit never becomes overdue, so the manual's paging rule never fires. A worker that waits for its data reports health|
|S2|fixed|P67, P68|A restart or a fork forgets the workers that are down: with a dead site, `farpipe_healthy` is 1. A dead worker also vanishes if a live one has the same private address|
|S3|fixed|P65|Known: an emptied worker reports old commits in the phase `training`, and a standby shows as `catching_up`. `fork` lists running workers as absent|
|S4|fixed|P66|A rejoining worker, and the phase `mirroring`, raise a false `overdue`|
|S5|fixed|P117|`summary.json` has a false step limit after a fork|
|S6|fixed|P119|`plan` silently drops a link whose site is misspelled, and predicts 0.03 s for 2 s|
|S7|fixed|P98|`launch` reports a ratio above 1 for an uncompressed run|
|S8|fixed|P65|`epochs` is wrong after a fork to new data|
|S9|fixed|P66|The paging rule does not fire when all workers are frozen|
|S10|fixed|P65|`status DIR` with a wrong secret reports a live run as `not_running`|
|S11|fixed|P119|`plan` proposes a placement that it predicts to be slower than its input|
|S12|fixed|P119|`plan` needs token files with `mask_documents`|
|S13|fixed|P67, P68|`status` of a launch omits workers that never joined the side that answers|
|S70|fixed|P52, P65|During a slow start, `stop` prints "Stopped after step 0"|
|S93|fixed|P120, P97|`plan` moves the boundaries of a subspace export, and estimates a small gap|
|S99|fixed|P117|`summary.json` stays stale if an invocation only recovers commits|
|S103|fixed|P74|`verify` reports the store of an earlier fork as another run|
|S106|fixed|P52, P65|`stop` through a new worker names step 0 if the start outlasts the disk timeout|
|M204|fixed|P35|Nothing deletes the checkpoints of abandoned runs, or counts them in the disk check|
|M200|fixed|P94|Tokenizers are replicated by presence, so a site without data exports no chat template after a fork|
|S202|fixed|P65|A container's own boot ID hides its worker from `status DIR`. Where the container hides the host, `--machine` is needed|
|S117|fixed|P120|`plan --max-ratio` fails for a subspace export of ratio 2|
|S118|fixed|P120|`plan --max-loss-gap` proposes settings without an estimate|
|T1|fixed|P90, P91|A run from a subspace model's export discards the trained projectors if its batch or ratio differs: loss 1.81 became 2.17 to 5.10|
|T2|fixed|P82, P103|`mask_documents` cuts a rendered chat at every turn: SmolLM2-Instruct has loss 3.30 instead of 0.77|
|T3|fixed|P78|One Parquet file makes `prepare` drop every `_` path of the input tree: 400 of 500 documents|
|T4|fixed|P79|Empty or damaged archives and tables are skipped, and Git LFS pointers become documents|
|T5|fixed|P84, P94|An export loses added tokens and the data's chat template. Tokenizers with added tokens at swapped IDs count as equal|
|T6|fixed|P94|An export's `model_type` selects another tokenizer class, which drops spaces or gives other IDs|
|T7|fixed|P82|Chats that are mixed with text, or added by a fork, lose `--parse-special-tokens` in the export|
|T8|fixed|P81, P94|An export ignores `--end-token` and `--start-token`, so transformers never stops|
|T9|fixed|P80, P95|Under a default ACL, private corpora and exports are world-readable, while `prepare` says that they are not|
|T10|fixed|D5|A killed `prepare --overwrite`, run again, loses the corpus's own tokenizer files|
|T11|fixed|P77|32-bit tokens train as 16-bit ones: LitData chunks, and (known) a headerless file whose first 64 KiB are zero. Known: a copy of a training file passes as validation data|
|T12|fixed|P81|Documents get the wrong start or end token from a lone `tokenizer.json`, or from a checkpoint's `tokenizer.model`|
|T13|fixed|P82|A spelled-out special token becomes that token with a unigram tokenizer or user-defined symbols|
|T14|fixed|P82|Every ChatML chat gets a second end token|
|T15|fixed|P90, P94|A Mistral with a window of 64 and 512 positions exports without the window, so 396 of 512 predictions differ. A fork can raise `sequence_length` past the window|
|T16|fixed|P90|`transformers_weights` in `config.json` is ignored, so other weights load|
|T17|fixed|P92|`export` by address fails after 5 minutes if one replica is frozen, and cannot read a stage that is reached only by relay. It also fails if a state takes over 60 s to read|
|T18|fixed|P47|A fork from Muon to AdamW zeroes the moments but keeps the bias correction of the run's step. Known: it also keeps int8|
|T19|fixed|B4, P49|Muon's normalization underflows on a vanishing gradient, and stops a converged run as diverged|
|T20|fixed|P92, P94, P95|An export fails beside a lone `tokenizer.json` or into an empty mount point, replaces `.`, or has a tokenizer that cannot be saved|
|T21|fixed|P78, P81, P93|`generate` garbles a cut character; a last JSON line over 512 MiB is refused; a trained tokenizer can drop U+10FFFD|
|T22|fixed|P1|Initial weights that are overwritten after a worker's start commit under the original run ID. A truncated file raises SIGBUS|
|T23|fixed|P93|`evaluate --step` of a commit before a fork uses the fork's validation data|
|T24|fixed|P78, P81|`prepare` drops text at its 32 KiB cuts if a `tokenizer.json` merges across spaces: the context that it prepends merges with the text|
|T25|fixed|P94|A subspace export has wrong gradients with gradient checkpointing and two forward passes, because it keeps only the last `input_ids`|
|T26|fixed|P87, P93|`evaluate RUN` accepts replaced validation files, because it never compares the data digest|
|T27|fixed|P81, P93|`generate` stops only at the first ID of an `eos_token_id` list|
|T28|fixed|P93, P94|Without a start token, `generate` prepends the end token and the export does not|
|T29|fixed|P92|The HTTP thread reads a closed descriptor, and `export` by address writes empty files|
|T30|fixed|P65, P92|In a partition, `status A,B` and `export A,B` answer from the lagging side|
|T31|fixed|P87|A data pattern silently omits unreadable directories|
|T32|fixed|P94|An export drops the chat template if a stage-0 worker joined after a fork|
|T33|fixed|P94|`low_freq_factor = 0` gives an export that transformers cannot load|
|T50|fixed|P94|A fork replaces the chat template of earlier steps|
|T51|fixed|P82|`prepare` spells out byte-fallback tokens that are marked special|
|T52|fixed|P103|Masks refuse text that has its own separators|
|T53|fixed|P82|Text and chats that share a start token are refused together|
|T54|fixed|P78|A table's `_checkpoints/` becomes training text|
|T55|fixed|P94|An export of SentencePiece data loses a chat model's stop token|
|T56|fixed|P94|That export inserts a space after each special token|
|T57|fixed|D2|Undoing a fork to AdamW leaves Muon in bf16|
|T58|fixed|P21|A new stage-0 worker cannot join an upgraded run whose data a new run would refuse|
|T75|fixed|P93|`generate` drops byte-fallback tokens that are marked special|
|T76|fixed|P94, P80|After `prepare --overwrite` with a lone `tokenizer.json`, an export has the previous tokenizer's chat template|
|T77|fixed|P94|Added tokens that only `tokenizer_config.json` lists have other IDs in training than in the export|
|T78|fixed|P93|After a chat checkpoint trains on plain text, `generate` and the export encode chat prompts differently|
|T79|fixed|P45|Undoing a fork to AdamW discards an explicit bf16|
|T93|fixed|P90, P91|A run from a subspace export gets an untrained projector|
|T94|fixed|P92|`evaluate` uses the validation data of a stale directory|
|T95|fixed|P80|A wildcard directory skips a partly installed corpus|
|T99|fixed|P90|`adapter_model.bin` beside the initial weights is ignored|
|T103|fixed|P94|A fork trains an added token that the export and `generate` lack|
|T104|fixed|P94|An unused special token without an embedding prevents training and prompts|
|T105|fixed|P94|SentencePiece data lacks an added token that only the settings list|
|T200|fixed|P90|Initial weights lose their anchors after a resize, changed projectors are ignored, and transformers 5 trains them|
|T201|fixed|P78|A URL names a local directory|
|R261|fixed|P280|A live `fork` of a run with data in a bucket waits without output while the bucket is down|
|T203|fixed|P78|`prepare` reads the deleted rows of a table with a transaction log|
|T202|fixed|P150|`**` in a data pattern matches one level|
|T206|fixed|P56|One more shard makes stage-0 workers fail, and a fork to it reads all data again|
|T204|fixed|P81|After a gap in the added IDs, documents end with another token than the library reads|
|T205|partly fixed|P94|llama.cpp adds a space to every prompt, and transformers calls large tokenizers incorrect. Fixed for every new tokenizer and for all `llama` exports. `qwen2` and `qwen3` exports with a tokenizer that an earlier release trained still need an option in llama.cpp, which `export` prints and puts into the directory. No export can avoid that, because llama.cpp's converter never writes the setting for them|
|T207|fixed|P95|`export` fails on a new ext4 volume and without `rename`, and `prepare` on `lost+found`|
|T210|fixed|P56|A fork that names one data setting also takes the files that were added to the others|
|T211|fixed|P56|A run of an earlier release is refused if several sources gained files or after a fork of its validation data, and rereads its files after a fork that adds a pattern|
|T212|fixed|P94|`fork --output` copies a damaged tokenizer or list of files although another directory has an intact one|
|T213|fixed|P94|An export with a stale or partial record of the tokenizer only warns, and may have the wrong chat template and end token|
|T214|fixed|P94|After a fork to shards of chats without their tokenizer files, the export has no chat template and the wrong end token|
|T215|fixed|P94|A fork to equal tokens with another chat template keeps the old one without a word|
|T216|fixed|P78|`prepare` reads the removed or uncommitted parts of Databricks and Spark streaming output|
|T217|fixed|P94|A lone worker with `--join` that finishes within 2 s records neither its tokenizer nor its token files|
|T208|fixed|P94|A subspace export has no base class, and cannot be resized|
|S200|fixed|P120|`plan` leaves stages with one replica although machines exist, and does not say so|
|S230|fixed|P120|`plan` takes a withdrawn site's replicas for second machines, and predicts a step below the limit after the loss of a site|
|S201|fixed|P120|`plan --output` writes defaults that it did not decide, such as no validation|
|H1|fixed|P6, P8|A stage whose replicas share a machine is never audited by another, and the solver makes such stages. Wrong steps commit|
|H2|fixed|P8, P28|Two workers of one faulty machine outvote a healthy machine once either side is unreachable|
|H3|fixed|P28|With a commit interval, an excluded worker's uncommitted steps are not repeated, and commit later|
|H4|fixed|P33|Known: a worker's additions to its own sum are unchecked, and commit even if all are wrong|
|H5|fixed|P28, P33|An unaudited commit counts as a second vote, so a faulty replica gets healthy joiners excluded|
|H6|fixed|P1, P6|One flipped bit in a leader's commit record is logged unchecked, and ends every worker|
|H7|fixed|P30|A suspect's machine commits alone under another worker name|
|H8|as decided below|P30|Known: an exclusion clears the excluded worker's opponent, which may be faulty too. See "Promises that conflict"|
|H9|fixed|P1|Known: a wrong validation loss commits|
|H10|as decided below|P1|Known: a stage's only replica commits unaudited, also for 16 steps of a catch-up, and (simulator only) as the last to leave for a fork. See "Promises that conflict"|
|H11|fixed|B4|One flipped bit in a message, or (known) a non-finite task on one machine, ends the run as a divergence|
|H12|fixed|B4, P33|A replica whose messages cannot be decoded is never blamed: the run ends, or stalls without limit|
|H13|fixed|P33|A slow, always-wrong joiner is never excluded, and halts the run again and again. Known: every exclusion halts it for 11 s|
|H14|partly fixed|P74|`verify` rejects a correct run if a faulty worker that was never excluded added every microbatch of a sum that no commit used. A corrupt run has the same logs, so no fix is possible, and the message says so ([proof](bug-H14-verify-rejects-a-correct-run.md)). Test: `test_verify_accepts_a_complete_sum_that_no_commit_used`|
|H15|fixed|P30|Each repetition of a dispute discards the third machine's state transfer, so one faulty worker ends a run with large states|
|H90|fixed|B4, P32|A non-finite update on one of two replicas ends the run|
|H91|fixed|P1|Wrong commits of two workers on one machine are not named|
|H92|fixed|P1|Replacing an excluded worker hides its wrong commits|
|H100|fixed|P1|The advice to roll back names too late a step if the faulty machine's leader was lost|
|H101|fixed|B4, P32|One machine's NaN in a projector update stalls the run, and then ends it|
|H114|fixed|P1|The advice to roll back names too late a step if the faulty machine's first leader was replaced|
|H210|fixed|P1|A faulty machine that committed steps alone, disagrees with a joiner and dies before the third result gets no `unaudited_commits` alert or advice|
|H211|fixed|P1|If the directory of a faulty worker of release 0.3.1 is erased at the upgrade, the advice to roll back can name too late a step|
|H227|fixed|P1|A total with the wrong terms of a suspect commits if that suspect led its stage and dies before the third result|
|H270|fixed|P1, P280|A last replica that learns of its peers' loss before the reserves commits up to 16 unaudited steps while they fetch the state|
|H276|fixed|P27|`unmirrored_steps` omits a snapshot whose only file cannot be read at present, so the status allows retiring that machine. Found by seed 28 of `RandomMirrorTest`|
|H277|fixed|P170|Half of the machines never take over if the greedy choice of auditors fills the only worker with room for a later stage. Found by seeds 112 and 258 of `--lost-sites`|
|L1|fixed|B5|The defaults (Muon, subspace) lose 3.0 to 5.0% at widths 64 and 128 with a 4x feed-forward layer and a small vocabulary, without a notice|
|L2|fixed|B5|Known: a standard model with few tokens per step. SmolLM2 with 8,192 lost 8%. It now has +2.1% with Muon after 200 steps, and +1.2% with AdamW after 100. The runs with 16,384 tokens (+3.0%) were not repeated|
|L3|partly fixed|B5|Known: a standard model from scratch at width 128 loses 3.3 to 5.2%, in part without a notice. Those runs were not repeated. A short run on generated text loses 12%|
|L4|open|B5|Known: AdamW on `fenmark` loses 5.5% in 400 steps, with commit 8a40d49. It was not run again. Width 64 on generated text loses 11%|
|L5|fixed, and as decided below|P98|A standard model's validation messages are plain bf16 and are not counted: 8.23 reported, 5.35 on the link. Every report now counts them, and the budget does unless that would break the loss promise. See "Promises that conflict"|
|L6|fixed|P97|Unmeasured settings give no notice: `backward_bits = 0.25` loses 45%. Known: neither does the 1.3B job|
|L7|partly fixed|P47, D4|With the scalar quantizer, a fork that doubles the ratio halves the rank, and the loss rises by 39%. The rank is fixed. A doubled ratio still costs a narrow model 1.2 to 1.6% on text and 5 to 10% on generated text, as does starting with that ratio|
|L8|fixed|P101|Below 1 bit, the gradient's noise grows at every boundary until the sum overflows, and the error blames the learning rate|
|L99|fixed|P47|A fork that sets `compression.bits`, or has far fewer tokens per step, changes the rank without a notice|
|R250|fixed|P289|A side branch, or a run with an incomplete pin, never completes its archive|
|R251|fixed|P284|A damaged input in the archive is never uploaded again|
|R252|fixed|P285|A restart without `archive_keep_snapshots` deletes older archived snapshots|
|R253|fixed|P285|A fork of a copied directory takes over the original's archive|
|R254|fixed|P290|Retention deletes archived steps before their command has run|
|R255|fixed|P286|A restore undoes a rollback whose record is missing from the archive|
|R256|fixed|P286|A lost stage is not taken from the archive if its replay cannot begin, or in `train`|
|R257|fixed|P285|A side branch takes over the archive of a run that has made the same fork|
|R258|fixed|P286|An old disk and an outage of the archive at the start undo an archived rollback|
|R259|documented|P283|While a fork's origin has not arrived, the archive's readers need `--step`. The error lists the steps ([check](independent-check-archive.md))|
|R260|fixed|P288|A finished run never exits while the upload of one state keeps failing|
|R300|fixed|P39, P286|`pin` does not say whether the archive has the pin. One that was made during an outage is lost with all disks|
|R301|fixed|P286|Workers follow a fork of a directory that was restored from their archive, and delete their steps after its origin|
|S306|fixed|P92|`export` by directory without `--step` failed while a fork abandoned the step that it had selected|
|A307|fixed|P27|The empty replacement of an excluded worker was refused under the old name if it had restored from the archive first|
|L200|fixed|P101|Standard models of width 64 with at most 1,024 tokens per step overflow their gradients|
|M400|fixed|P13|An emptied site exited with 0, and was named as a holder of the final step, if any process remembered the first result|
|M401|fixed|P13|The restart that status 5 advises exited with 0 without restoring the mirror|
|M402|fixed|P13|Restarted workers exited with 0 while they fetched a damaged pin, and `launch` called the run "already finished"|
|M403|fixed|P13|The end ignored an abandoned pin that was new, or whose holder was away|
|M404|fixed|P39|A holder that lacked an abandoned pin's commit never mirrored it|
|M405|fixed|P13|A misspelled `--site` became the second site against `[cluster]`. A worker that the table does not list, or that names another of its sites, only warns|
|M406|fixed|P13|The systemd unit counted status 5 as a success|
|S400|fixed|P52|`stop` named step 0 after its peers had exited (see S106)|
|S401|fixed|P387|Idle sessions raised `history_unmirrored` in a healthy large cluster|
|S402|fixed|P72|The last workers to exit called a mirrored snapshot unmirrored|
|A412|fixed|B4|The same as A311|
|F400|fixed|P366, P42, B1|A plain `fork` through restarted, stalled or cut-off workers that store every stage rolled the cluster back|
|F401|fixed|P366|Workers that had not joined their run skipped the majority check, and the run split|
|F402|fixed|P366|The roster was stored up to 0.5 s late, so a worker that was killed then forked alone|
|F403|fixed|P44, P366|`fork PARENT` took a stale worker's `state/` for an output directory, and skipped every check|
|F404|fixed|P42, P48|A live fork abandoned the steps that committed while it ran without naming them, and listed deleted steps as pinnable|
|F406|fixed|P371|The printed replacement of a leftover `--fork-at` repeated a rollback of 0.3.0 without `--force`|
|F407|fixed|P337, P21|`rival_run` ranked runs by the wall clock, and could advise discarding the real one|
|C400|fixed|-|`test_a_stale_paused_minority_does_not_fork_alone` failed now and then, mostly because of F402|
|F405|fixed|P49|The advice after a divergence compares losses across data forks. It sent a run that was healthy until step 1,000 to step 100, which deleted the rest|
|M413|fixed|P18, P37, P322|Nothing compares the workers' `[checkpoint]` settings. With different ones no snapshot is complete, or the run never finishes, without an alert|
|A413|fixed|P360|A finished run keeps abandoned or unpinned checkpoints|
|C403|fixed|-|`test_launch_deletes_them_before_a_short_fork_finishes` fails now and then. The cause was A413|
|M410|fixed|P92|With an empty or missing log file, `export` and `evaluate` silently use an earlier step, and `train` replays, although its copy has the records|
|M411|fixed|P153|A backup that is updated across a rollback of 0.3.1 and the upgrade yields the abandoned line|
|M412|fixed|P330|A full or read-only disk at the upgrade or at a fork hides the run, which is computed again from step 1|
|M414|fixed|B1|A directory's `flock` excludes no other NFS client, `inputs/` is not synced again after a failure, and a direct write may return `EINVAL`|
|A400|fixed|B4, P17, P18, P42, P43, P58|A long history blocked the handshake for good, and above 1 MiB `fork` failed an invariant|
|H400|fixed|P1, P8, P28, P30|A faulty machine that rebooted during a dispute counted as two machines|
|A418|fixed|B4, P26, P43, P127|Another secret at a `--join` address ended a stored worker at a restart or a fork|
|A401|fixed|P42, P43, P44|`fork` waited two hours for a worker that paused, or restarted behind a relay, during its check|
|A403|fixed|P52, P375|`stop` waited two hours for a worker that fell silent during the save|
|T400|fixed|P94, P309|With NumPy tokens, a checkpoint's `tokenizer.model` overrides its `tokenizer.json`, and `generate` cannot sample an added end token. Runs of earlier releases need `--tokenizer`|
|T401|fixed|P81, P82|Rendered chats get no end token if that token is normalized|
|T402|fixed|P309|An export drops the checkpoint's end tokens and `generation_config.json`|
|T403|fixed|P313|transformers resumes a subspace export without its anchors, or loads zero projectors|
|T404|fixed|P94|Concurrent requests to a subspace export use each other's tokens|
|T405|fixed|P309|`generate` silently drops the start of a long prompt|
|T406|fixed|P84|Weights with only `vocab.json` accept another tokenizer's data|
|T407|fixed|P78, P79|`prepare` drops Parquet rows that the footer does not count, takes an xz file for one bad line, keeps byte order marks in fields, and reads linked files twice|
|A415|fixed|P311, P313|An export fails after a killed one, and transformers 4 cannot load some exported tokenizers|
|T502|fixed|P84|One chat that mentions the base model's end token prevents mixing the chats with text|
|R506|fixed|P302|Workers that follow a second fork from the archive delete a step whose earlier pin was removed|
|A500|fixed|P18, B4|A worker that starts during an outage of the bucket with `data.initial_weights` stalls a new run for good|
|A501|fixed|B4|A new cluster exits during an outage of the bucket, if it has `data.initial_weights` there or `training.mask_documents`|
|A502|fixed|P288|Unusable AWS settings end `train` and hang workers of a run that has commits|
|A503|partly fixed|P170, P172|Survivors that restarted before the takeover never took over, also with an empty coordinator. A minority still waits for `forget` if the run may have ended meanwhile, which it cannot tell from an outage. Test: `test_a_restarted_minority_takes_over_although_the_run_may_have_ended`|
|A504|fixed|P42, P44|After the corpus is uploaded again with new ETags, every live `fork` is refused|
|A505|fixed|P52|The first Ctrl-C does not end `train` while it waits for the bucket|
|A506|fixed|P108, P109|The worker of a small stage exceeds its minimum `--memory-mib` with copies of a large stage, or with a standard model's codec|
|S409|fixed|P66, P67|With a commit interval of 25, a stall before step 100 was reported as healthy. Test: `CommitTimerTest.AStallInTheFirstIntervalsBecomesOverdue`. A stall in a new run's first two steps is still overdue only with a worker error|
|S403|fixed|P67, P68|A dead worker with a copied `--advertise` left the status without an alert ([journal](bug-S403-copied-advertised-address.md))|
|S404|fixed|P49|A worker that joined after the loss rose advised a fork at a diverged step, and so did `train` after its early snapshots had expired ([journal](bug-S404-advice-of-a-diverged-step.md))|
|S405|fixed|P49, P334|Printed commands repeated an earlier fork, named the worker that had just exited, dropped `--dry-run` or had unquoted paths, and control characters reached the terminal ([journal](bug-S405-printed-commands.md))|
|S406|fixed|P71|A worker timed the commits that it fetched, so TensorBoard got speeds that were thousands of times too high ([journal](bug-S406-speed-of-fetched-commits.md))|
|S407|fixed|P119, P121|`plan` took an unlisted link for unlimited ([journal](bug-S407-unlisted-link.md)). Its underestimate of the 1.3B job's step is S290|
|S408|partly fixed|P67|The manual's errors are corrected, and a test runs the walkthrough's commands. C25 is F414. C2, C16 to C18 and C33 are differences between the brief and the product, which the manual states, and no text can remove ([journal](bug-S408-manual-errors.md))|
|F414|fixed|P21, P27|Empty workers whose `--join` address is away for 30 s start a second run ([journal](bug-F414-second-run-after-timeout.md))|
|A402|fixed|P12, B4|With a commit interval above 1, workers that returned from a partition made a healthy cluster repeat its steps ([journal](bug-A402-returning-replay.md))|
|A404|fixed|P60, P92|A relayed export failed after outages of 3 s, and called intact checkpoints missing ([journal](bug-A404-export-after-outages.md))|
|A405|partly fixed|P21|498 machines took a minute to their first commit. They take 17 s, against a target of 15, and a restart of stored workers is as slow as before ([journal](bug-A405-slow-start.md)). No test: it needs a measured time|
|A406|partly fixed|P23|Three sites were slower than one alone. A simulated shape with 6 replicas per stage still takes 1.65 times as long: `SmallSiteChoiceTest.ThreeSitesAreNoSlowerWithFewReplicasIsExpectedToFail` ([journal](bug-A406-more-sites-are-slower.md))|
|A407|fixed|B4|Replicas behind one slow connection kept their microbatches while others were idle ([journal](bug-A407-late-replicas-keep-microbatches.md))|
|A408|fixed|P44, P88|Every start took quadratic time in the token files, and each file held a descriptor ([journal](bug-A408-many-token-files.md))|
|A409|fixed|P119, P120|`plan` took exponential time in the sites, and it and a coordinator then took their fifth power. 80 machines in 40 sites now take 61 s of CPU time instead of 391 on loaded cores ([journal](bug-A409-plan-with-many-sites.md))|
|A410|fixed|B4, P18|Commits stalled while a worker deleted the expired files of a restored backup. Its script, with `cp` for `rsync`, shows it at 074dfce0 and passes now (one run each). No test of its own: it is a measured speed|
|A411|fixed|P63, P104|Different values of `runtime.peer_timeout_ms` closed healthy sessions ([journal](bug-A411-mixed-peer-timeouts.md))|
|A414|fixed|P357|`fork` as root locked the directory's owner out, and `pin` failed on a copy without empty directories|
|A416|fixed|D9|Clients without the secret could evict handshakes, use up the log's quota of warnings, and starve `/metrics` ([journal](bug-A416-anonymous-clients.md))|
|A417|fixed|B4, B8|One of three replicas that was suspended for 0.7 s of each second halved the goodput, compared with that replica dead ([journal](bug-A417-intermittent-straggler.md))|
|A419|fixed|P108, P420|An export by address took up to 8.6 states of one worker's memory; its script now measures 0.3. Test: `test_the_minimum_holds_during_an_export`, which has no relay|
|A420|fixed|B4, P58, P60|Hundreds of abandoned pins stalled commits ([journal](bug-A420-many-abandoned-pins.md)), many forks overflowed a frame (see A400), and a `--join` address that once reached the worker itself was never dialled again ([journal](bug-A420-own-address-is-never-dialled-again.md))|
|L400|open|B5|On highly repetitive text, the defaults lose 14% at width 64, 30% at 128, and 2 to 3% at 256 and 512, without a notice. With half such text they lose up to 4.9%, and with a tenth under 3%. No rank closes the gap|
|L401|open|P98|An input that is in flight when its microbatch moves crosses the link twice, so severe stragglers that keep changing lower the forward ratio (7.2 for 8)|
|F410|fixed|P45, P86|A fork by address demanded both data settings, and then dropped `data.train_weights`|
|F411|fixed|P45|A fork with a configuration file returned to weights that an earlier fork had replaced|
|F412|fixed|P362|A repeated fork from a machine without the token files returned to one file of three|
|F413|fixed|P370|`--parent-data` by address recorded no paths, so stage 0 stalled at its next start|
|F500|fixed|P45, P333|After the first fix of F410, a configuration file inherited the weights that it omits, and no start accepted it|
|F501|fixed|P45, P333|After the first fix of F411, a fork applied only a part of an edited `[data]` table|
|F502|fixed|P369|A rollback that named one data setting reverted the others|
|F503|fixed|P370|After a restore, `--parent-data` recorded the abandoned data's paths|
|F504|fixed|P45|A weight of 0 hid a changed source from a fork of the weights|
|F505|fixed|P362|A fork from a machine with an outdated copy of the data added none or only some of the workers' new files ([journal](bug-F412-repeated-fork-loses-files.md))|
|M500|fixed|P300|After the loss of a site, a drain omitted the steps from which the takeover would continue|
|M501|fixed|P300, P39|A drain handed over nothing of a stage whose planner was still fetching the commit log|
|M502|fixed|P39, P13|`pin` confirmed a step in a cut-off site, and the other sites finished without it|
|S500|fixed|P172|`status` counted a replica without a state as a survivor of a site's loss|
|S501|fixed|P52|`stop` said that a worker may still be running if it was delayed for 300 ms|
|S502|fixed|P67|A fork that turned on `assistant_only_loss` raised `loss_creep` (fixed with F405)|
|T500|fixed|P260|`prepare` marked later prompts as answers, or omitted tool calls, if a template renders the last answer differently|
|T501|fixed|P260|Parquet chats gained the tool argument `"content": null`|
|R500|fixed|P285|A plain fork of an outdated directory deleted the archive's later steps|
|R501|fixed|P283, P285|A side branch that 074dfce0 made took over its source's archive|
|R502|fixed|P285|A copy without an `archive_owner` file took over the original's archive|
|R503|fixed|P289|The archive of a side branch was never complete after a rollback to its origin|
|R504|fixed|P283, P286|A launched side branch archived another tokenizer|
|R505|fixed|P283, P285|A launched side branch followed a source that had once made the same fork|
|R507|fixed|P288|If a run was forked and all its workers were replaced during an outage of the archive, uploads stopped|
|R508|fixed|P285|A worker that was added to a copied cluster let the copy fork the archive|
|R509|fixed|P285|R500 remained during an outage of the archive ([journal](bug-R500-fork-behind-the-archive.md))|
|M504|fixed|P37|After the fix of M413, a joiner with a shorter `commit_every` made all workers delete the steps of their `keep_last`|
|S505|fixed|P37|After a rolling change of `commit_every`, an automatic pin could have only one stage, so a mirrored run ended with status 5|
|C401|fixed|-|libfaketime postponed a monotonic timer in `test_wall_clock_skew_and_jumps_affect_nothing`|
|C402|fixed|-|`test_stop_through_a_new_worker_names_no_step_while_logs_are_unread` failed now and then, because of S400|
|C404|fixed|-|`test_worker_that_was_away_keeps_only_what_was_pinned_meanwhile` waited for a log, and asserted on checkpoints|
|C405|fixed|-|Tests shared secrets, so workers joined another test's run through a reused port|
|C406|fixed|-|`test_thousands_of_snapshots_do_not_stall_a_run` and others failed once each ([journal](finding-flaky-tests.md))|
|C500|fixed|-|Another process could take a port of the tests' S3 server before that had bound it|
|M503|fixed|P153|An upgrade discards what 0.3.1 committed after a failed upgrade of a fork at a multiple of 256|
|A507|fixed|P52|Ctrl-C or SIGTERM hangs `train` as process 1 of a container, and a healthy first step of over 10 s counts as stalled|
|S503|fixed|P153|`verify` reports a divergence in a restored backup whose fork has passed the abandoned run's end|
|M505|fixed|P152|Workers of 0.3.1 that are upgraded on unwritable disks never hand over an earlier run's tokenizer|
|R510|fixed|P285|R509 remained for paused workers whose bucket accepted connections and did not answer|
|F509|fixed|P49|After the fix of F405, the advice named a diverged step if the data was forked during the rise|
|M506|fixed|P300|A worker said `Drained` while it had the only copy of unlisted abandoned steps|
|F510|fixed|P44|`fork CONFIG` ignored a `[data]` table that mixed the values of two runs, and no start accepted that CONFIG|
|M507|fixed|P37|A worker that was away and restarted with lower `[checkpoint]` settings made the others delete snapshots without a pin|
|M508|fixed|P37|An absent worker's higher `[checkpoint]` settings were lost once all workers that had met it were replaced|
|S504|fixed|P37|A joiner with another `snapshot_every` that left again ended a mirrored run with status 5. A rule that ends and later returns can still do so ([journal](bug-S504-snapshot-that-was-never-due.md))|
|A509|fixed|P37|After a restart of the cluster, `forget` did not end a worker's `[checkpoint]` settings|
|M510|fixed|P289|Restarted workers counted an archive with a damaged final step as a site|
|H500|fixed|P1|A joiner that contradicted a step which a lone replica had already committed was the only suspect, so there was no rollback advice once that replica died. Still none if it dies before the contradiction is reported (from reading the code)|
|A510|fixed|B4|If the start order gave the whole share to a site's only worker behind a slow link, it never withdrew, and every commit waited for its total (3.5 s instead of 0.1 s)|
|A511|fixed|B4|Each new leader restarted a mirror with the newest snapshot, so a slow link completed none ([journal](bug-A511-new-leader-restarts-a-mirror.md))|
|F506|fixed|P366|A stale worker at an absent peer's address forgot that peer, and forked alone|
|F507|fixed|P366|A stale worker with damaged or missing `metadata` forked alone, and later one that had lost `audit_findings` too|
|F508|fixed|P46, P366|Replacements completed a majority against workers that did not know them, also after their restart or at a tie, so two sides forked|
|A508|fixed|P112|After the fix of F402, a join beside one slow or blocked disk stopped all commits|
|M520|fixed|P13|A mirror that was written but could not be read gave status 0|
|F520|fixed|P366|Workers forgot all but 128 absent workers after 10 minutes, so a large minority counted as a fork's majority|
|S510|fixed|P13|`launch` exited with 0, and printed nothing, when its workers ended with status 5. With `--faults` it warns and still exits with 0 ([journal](bug-S510-launch-hides-status-5.md))|
|S511|fixed|-|`evaluate` aborted with a corrupted heap if `resolved_config.toml` had an unknown setting, through a bug of GCC 12 ([journal](bug-S511-evaluate-aborts.md))|
|F533|fixed|P362|A fork from a machine with an outdated copy of the data ignored that the workers could not open their new files|
|S532|fixed|P49|The advice after a divergence read the losses of an abandoned run from a removed worker's directory|
|R521|fixed|P285|A worker inherited the archive's ownership from the owner of another archive, so a copy forked the original's archive|
|F522|fixed|P366|Workers that joined just after a partition began were voters, so both sides forked|
|M523|fixed|P13|A drain trusted a copy of a snapshot or pin that its holder could not read back|
|R524|fixed|P285|The workers that were added to a copied `worker` directory forked the original's archive once the copied one was away ([journal](bug-R524-added-workers-of-a-drained-copy.md))|
|M525|fixed|P37|A replacement at the same address ended the dead worker's `[checkpoint]` settings, so its snapshots were deleted|
|M526|fixed|P37|An absent worker's `[checkpoint]` settings were lost if they equalled those of the worker that reported it|
|M527|fixed|P13|After a partition, status 0 although retained snapshots were only in a site that was away|
|F528|fixed|P366|A worker that had lost its roster forked without options once it met a new worker that had a commit ([journal](bug-F528-new-worker-clears-a-lost-roster.md))|
|S529|fixed|P37|A false status 5 after a rollback, or an upgrade with another `snapshot_every`, if a worker is away ([journal](bug-S529-false-status-5.md))|
|F530|fixed|P366|After a drain, a replacement and a restart, `fork --fork-at` needed `--force`. Two halves that had drained together and restarted apart could both fork ([journal](bug-F530-tie-after-a-drain-and-a-restart.md))|
|S531|as decided for M16|P13|A run with one site stays in `mirroring` while a worker cannot read back or write a snapshot. `status` names that worker, and no longer speaks of a second site ([journal](bug-S531-one-site-waits-for-a-mirror.md))|
|F537|fixed|P334|The command that a refused worker printed could fork another run with the same secret ([journal](bug-F537-printed-fork-changes-another-run.md))|
|F540|fixed|P45|`fork TARGET CONFIG` was refused after a fork to `update_delay = 1` had replaced CONFIG's `delayed_microbatches` ([journal](bug-F540-fork-with-a-replaced-delay.md))|
|S534|fixed|P67, P68|A second replacement at one address left a false `worker_unreachable` alert ([journal](bug-S534-alert-after-two-replacements.md))|
|S535|fixed|P13|Repeating a `launch` that had ended with status 5, without its second site, gave 0 ([journal](bug-S535-repeated-launch-hides-status-5.md))|
|S536|fixed|P49|The advice after a divergence took the noise between batches for a rise ([journal](bug-S536-advice-on-a-noisy-loss.md))|
|S538|fixed|P49|After a change of `checkpoint.snapshot_every`, a late worker's advice named a step that never was a snapshot ([journal](bug-S538-advice-of-a-missing-snapshot.md))|
|A541|fixed|B4, P23|Two simulator tests missed their limits under slightly other schedules, through four faults of the scheduler ([journal](bug-A541-limits-that-held-by-their-seeds.md))|
|M542|fixed|P37|After a change of `[checkpoint]` settings, a worker with a shorter log deleted a step that another one pinned ([journal](bug-M542-pin-of-a-deleted-step.md))|
|S543|fixed|P37|A run whose origin no disk had ended without naming it ([journal](bug-S543-lost-origin-is-not-named.md))|
|M544|fixed|P39, P300|A pin file that was deleted under a running worker was never written again ([journal](bug-M544-deleted-pin-file.md))|
|A545|fixed|P17, P30|After a rollback, no audit cleared a healthy suspect ([journal](bug-A545-suspect-after-a-rollback.md))|
|F546|fixed|P130|An empty worker with other token files started a second run beside a stored one ([journal](bug-F546-second-run-with-other-tokens.md))|
|S547|fixed|P73|A repeated or interrupted `launch` exited with 0 while its off-site archive lacked the final step ([journal](bug-S547-launch-hides-an-incomplete-archive.md))|
|M548|fixed|P300|A drain named a step that no staying worker had logged ([journal](bug-M548-drain-precedes-the-log.md))|
|M549|fixed|B1, P2|`launch` and `export` did not sync the directories that they created ([journal](bug-M549-unsynced-directories.md))|
|A610|fixed|P170|After a power loss, a minority never took over ([journal](bug-A610-unsynced-commit-timing.md))|
|R611|fixed|P285|Origins counted towards `archive_keep_snapshots`, so each fork cost the archive a snapshot ([journal](bug-R611-origins-displace-snapshots.md))|
|S612|fixed|P49|On a noisy loss, the advice after a divergence abandoned hundreds of healthy steps ([journal](bug-S612-advice-on-a-noisy-loss.md))|
|A613|fixed|P27|An empty worker was refused for the memory of a new run's defaults ([journal](bug-A613-replacement-needs-more-memory.md))|
|F614|fixed|P42|A fork to AdamW could keep its delayed microbatches ([journal](bug-F614-fork-to-adamw-keeps-the-delay.md))|
|S590|fixed|P119, P120|`plan --output` wrote inferred links as if they were listed, and proposed a relay for such a link ([journal](bug-S590-inferred-links-in-a-proposal.md))|
|S591|fixed|P120|`plan --max-loss-gap` exceeded its limit if it kept the configured placement ([journal](bug-S591-proposal-exceeds-the-loss-gap.md))|
|F600|fixed|P45, P86, P150|A fork of only `data.train_weights` dropped added token files, or restored an abandoned run's ([journal](bug-F600-new-weights-select-another-runs-files.md))|
|A601|fixed|P42, P150, B4|A cluster's data fork was confirmed without its list of files, so one later file stalled it ([journal](bug-A601-cluster-fork-without-its-files.md))|
|A602|fixed|P39, P42, P92|The check of a data fork blocked `pin`, `export` and `fork` during its download ([journal](bug-A602-fork-check-blocks-queries.md))|
|A603|fixed|P281, B4|After a live data fork, stage 0 downloaded the corpus again before it committed ([journal](bug-A603-second-download-after-a-data-fork.md))|
|A604|fixed|P281, B4|After a data fork, a start read the replaced corpus, or waited for its bucket ([journal](bug-A604-start-opens-the-replaced-data.md))|
|F605|fixed|P150|`--set data.train_weights=[]` on a single source was not recorded ([journal](bug-F605-weights-of-a-single-source.md))|
|A606|fixed|P12, P18, P50|`launch` could not replay across a data fork ([journal](bug-A606-launch-cannot-replay-across-a-data-fork.md))|
|A570|open|B4, B8|A leader whose network is cut for 0.21 s of each 0.3 s, which is less than a step, gives 0.63 of the goodput with it dead (simulated): `IntermittentStragglerTest.ShortNetworkOutagesCostNoMoreThanADeadLeaderIsExpectedToFail`|
|A571|open|B4|If a machine's network drops to 4 Mbit/s, the open step waits for its sum: three steps take 28.5 s, against 3.3 s with it dead (simulated): `LateReplicaTest.ASlowMachineDelaysTheOpenStepNoMoreThanADeadOneIsExpectedToFail`|
|A572|open|B4|Three more simulator tests missed their limits under another schedule (one more byte in two messages, and extra pings): `RebalancingTest.AStageThatLosesItsSpareGetsAnother` (2.27 s against 2.26), `ReserveTest.FewFastWorkersComputeAndATenthIsLostWithinThreeSteps` (5.58 s against 5.36) and `SharedStageTest.NeighboursRelieveASlowSiteUntilItIsFast`. Not traced. No expected-failure test: they pass with today's schedule|
|R551|fixed|P285|A copy that had once had its own archive took over the original's, and deleted its steps there ([journal](bug-R551-copy-with-its-own-archive.md))|
|F550|fixed|P366|Restarted workers whose rosters lacked the absent ones completed a stale worker's majority ([journal](bug-F550-voters-that-never-knew-the-absent.md))|
|M553|fixed|P39|`pin` gave no warning although no disk of a second site had the pin, and a listing silently omitted a worker that had failed ([journal](bug-M553-pin-in-one-site.md))|
|S552|open|P49|After a restore from the archive, the advice after a divergence can name a snapshot that only the archive has, so its command is refused ([journal](bug-S552-advice-after-a-restore.md)). Test: `test_advice_of_a_restored_cluster_names_a_stored_step`|
|S554|fixed|P349|The rollback that `status` advised for an excluded machine was refused after a fork that had changed a setting ([journal](bug-S554-rollback-advice-after-a-fork.md))|
|R615|fixed|P285|A worker with an outdated listing uploaded a step that had expired ([journal](bug-R615-upload-of-an-expired-step.md))|
|L580|fixed|P97|Another `optimizer.momentum` gets delayed microbatches by default, and neither it nor trained weights give a notice for the delay. A resumed run from trained weights prints the estimate of a run from scratch|
|S616|fixed|P15|A transient read error filled `commits.jsonl` with zeros ([journal](bug-S616-zeros-in-commit-lines.md))|
|A617|fixed|B4|A majority of replicas with stalls lost all its work ([journal](bug-A617-stalling-majority-gets-no-work.md))|
|R620|fixed|P285|A worker that was added to a copy with its own archive took over the original's, and deleted a pinned step there ([journal](bug-R620-added-worker-of-a-former-copy.md))|
|R621|open|P285|One moved directory stops the forks and the archive's retention of a restored cluster, also after its worker is retired ([journal](bug-R621-moved-directory-in-a-restored-cluster.md)). Test: `test_a_restored_cluster_is_forked_after_its_moved_directory_is_retired`|
|R622|fixed|P285|Of a copied cluster with its own archive, only the worker that created it was an owner, so the others refused forks ([journal](bug-R622-copied-cluster-with-its-own-archive.md))|
|F618|fixed|P150|A paused start without the run's weights made the next fork train on an excluded source ([journal](bug-F618-paused-start-replaces-the-weights.md))|
|F619|open|P150|A fork that only regroups the same files into other patterns is not recorded, so later weights apply to the old patterns ([journal](bug-F619-regrouped-patterns.md)). Test: `test_a_fork_records_regrouped_patterns`|
|A623|open|P170|A site whose worker keeps stalling may not get its stage back, so three tests of `test_site_loss.py` can fail under `make stress` ([journal](bug-A623-stalling-site-does-not-get-its-stage-back.md))|
|M624|open|P37|An empty leader can end a run with status 0 while a snapshot or an origin is only on an absent worker (simulated; [journal](bug-M624-empty-leader-misses-an-absent-holder.md))|
|A625|open|P13|A restarted, finished run with slow disks can stay in `mirroring` (simulated; [journal](bug-A625-restarted-run-stays-in-mirroring.md))|

## Promises that conflict

These cannot all hold, so they are decided here: the requirements come before the manual, and a right result before progress. Give the argument in the
bug's journal file, and make the manual agree. Their scripts may go on failing. Any other weakening of a promise is no fix.

|row|conflict|decision|
|---|---|---|
|M16|P7 wants a second copy while a second machine is reachable, and B4 wants progress when that machine's disk is full|Keep committing, as when that machine is down, since those steps can be recomputed. `status` raises an error for as long as a commit has one copy, and the run does not finish like that|
|H10|P1 wants an audit, and B4 wants a stage's only current replica to go on. Alone, a faulty machine cannot be told from a healthy one|Go on; the fix of H1 makes that rare. If that machine is excluded later, `status` names the steps that it committed alone, and the rollback. The README's "whatever fails" names this limit, and that audits are a sample|
|H8|The survivor of an exclusion may be faulty too, and B4 wants it to go on|An exclusion clears a suspect only if no other machine can audit it. A lone suspect whose opponent was not excluded still stalls (journal/disputes.md)|
|A10|A worker that was away cannot tell the end of the run from an outage, once all others have exited|It keeps waiting, and says why. Two running machines that were cut off cannot tell it from the loss of the other sites either, and P170 has them continue, with audits ([journal](audits-and-takeovers.md))|
|A5|B4 wants progress despite a replica in a crash loop, and P1 wants its audit if no other machine has the memory|Commits wait, as in 0.3.1. Stopping that worker lets the stage go on alone, as H10 says|
|L5|P98 wants the forward ratio to hold with bf16 validation messages, and B5 wants the loss within 3%. Above about 1.2 validation microbatches per 100, the bits that are left cannot do both|Training keeps the bits that B5 needs, and its own messages meet the ratio. The start line, `plan`, `status` and `summary.json` give the lower ratio that the link sees, and the start line says how to meet the target|
