# The promises of release 0.4.0

A model that wrote none of the code compared the README and the manual of da3f1770 with those of 074dfce0, and with [promises.md](promises.md).
A source such as `data#chats` means `docs/data.md#chats`. Numbers are for the default settings. This is a comparison of texts, and does not say that a promise holds.

## New promises that promises.md lacks

|ID|promise|source|
|---|---|---|
|P500|A block of tokens that arrives damaged is downloaded again. A changed or missing object stops the run, which names it.|object-storage#token-files|
|P501|If the bucket is unreachable at the start, a worker waits, and other commands fail. Later, another replica takes stage 0, or the run waits and says why.|object-storage#token-files|
|P502|Later starts and new workers download only the blocks that they train on, unless an object's name or ETag has changed. The cache ends with its process.|object-storage#token-files|
|P503|The listed `AWS_*` variables, profiles and proxy variables apply. Keys that are renewed in the shared files take effect within a second. Instance metadata is never asked.|object-storage#credentials-and-endpoint|
|P504|A request gets 8 attempts, and each ends after 30 s without progress. The listed permissions suffice.|object-storage#credentials-and-endpoint|
|P505|`prepare` detects chats by their first line, and passes `tools`, `documents` and `chat_template_kwargs` to the template. A chat without an answer, or one that the template rejects, is a bad line.|data#chats|
|P506|An answer is a `{% generation %}` block's output, or else what an `assistant` message adds to its generation prompt. Every token of plain text counts.|data#training-on-the-answers|
|P507|A run can mix chats and text, also with the tokens of `--add-special-token` and the template of `--chat-template`.|data#chats|
|P508|Tokens that the initial weights lack get the mean row of each table.|models#starting-from-existing-weights|
|P509|A trained tokenizer puts a space before each document, unless `--no-leading-space` is given.|data#tokenizers|
|P510|`evaluate` and `generate` hold one stage's state at a time, except with an address or a directory's `--step`. `generate` keeps all weights.|models#using-a-commit|
|P511|`newton_schulz_version = 2` falls back to version 1 for a matrix with a side below 256 or that diverges, takes the same rates, and has equal digests on every CPU.|precision#muons-orthogonalization|
|P512|`fold_bases` is the default for a wide subspace with large steps. `decay_steps` replaces `decay_fraction`. `clip_norm` applies to groups of `clip_group_parameters`.|configuration|
|P513|Lowering the ratio in a fork costs no loss.|compression#changing-the-ratio|
|P514|Loss estimates cover widths up to 1,024, instead of 576.|compression#where-the-loss-exceeds-3|
|P515|A takeover begins after half a step with standbys, and continues from the last computed step or the one before. Otherwise it begins after `replay_delay_ms` or two steps, four times that in a minority.|guarantees#losing-a-site|
|P516|Drained and forgotten machines do not count towards a majority. A stage that never joined is not taken over.|guarantees#losing-a-site|
|P517|A replica whose disk fails or hangs goes on computing, and no commit waits for its copy.|guarantees#replicas-that-delay-commits|
|P518|Two machines each compute the whole update of a committed step, also if the replicas have divided it.|guarantees#the-commit-rule; architecture#divided-updates|
|P519|Draining any number of replicas costs no step, if their states can be saved in time. `SIGINT` or a second signal ends a worker at once.|guarantees#the-commit-interval; deployment#draining|
|P520|Retention keeps the steps that mirrors and standbys still need.|guarantees#retention|
|P521|An archive can be added at any restart. It gets the history, the tokenizer and the metrics, and never the token files, the initial weights or the secret.|archive#uploads|
|P522|A finished run exits once the archive is complete, or after 30 s without progress. `stop` and signals wait for no upload.|archive#uploads|
|P523|Lowering `archive_keep_snapshots` deletes no archived step. Abandoned steps stay until the fork has a snapshot there.|archive#retention|
|P524|A start beside a peer that is past the archive downloads nothing. A damaged object is named, and the step before is restored. Two conflicting runs or forks are both named.|archive#resuming|
|P525|A copied directory adds no fork to the archive and deletes nothing there, until its `archive_owner` files are deleted.|archive#resuming|
|P526|A failure of `archive_command` raises an alert. The command gets `{archive}`, `{step}` and `{run}`, also as variables, and is repeated only if its worker ends first.|archive#running-a-command|
|P527|An archive has the specified keys, and each archived step has all commits from step 1.|formats#archive|
|P528|`status` has `archive`, `site_losses`, `departed_workers`, each stage's `standbys`, and the worker state `draining`. `/metrics` has `archived_step`.|monitoring|
|P529|`plan` takes `--memory-mib`, fails if the stages do not fit, prints each phase, and may leave a site to relay.|planning|
|P530|The minimum memory is about 6 states, and about 4 more for each further stage. A stage of the 1.3B model needs 9 to 13 GiB.|sizing#memory|
|P531|`launch` has the fault `drain`.|launch#faults|
|P532|`fenmark` takes 4.7 s per step on 24 machines and 2.8 s on 192. The 1.3B job takes 52 s. Emulated, `fenmark` is 5.8 times as fast as PyTorch's pipelining.|README#results|
|P533|`fenmark` commits about three steps' time after the loss of a site.|README#results|
|P534|456 machines have 77% of the goodput per machine of 24. On one machine, 1,000 workers pass faults with the digests of `train`.|benchmarks#goodput|
|P535|Sampling changes the loss by -0.5 to +0.8%, except in one listed case, and takes 0.57 to 0.81 of the CPU time.|benchmarks#sampled-backward-pass|

## Promises that became weaker

"Stale" means that the row in promises.md still has the earlier text.

|promise|074dfce0|da3f1770|
|---|---|---|
|P1|The only limit of equal digests is faulty hardware|The README's known issues are exceptions too. Its first paragraph says "crashes and outages" instead of "whatever fails", and no longer names the limit|
|P9 (stale)|A second site lags by at most 9 steps|A site whose replicas have withdrawn gets only the snapshots|
|P11 (stale)|The interval follows from the state's size|Steps with much work are saved more often|
|P12, P37|Every replica has its stage's state|Reserves neither update nor save|
|P13 (stale)|Status 0 needs each retained snapshot in two sites. A worker that missed the end waits|An off-site archive counts as the second site, although it keeps fewer snapshots. Such workers may repeat the remaining steps in a takeover|
|P17|A group that lacks a stage commits nothing|It may take the stage over, and a majority may do so on one machine, without audits|
|P19 (stale)|Over 90% of the speed with a dead worker, a slow leader or a moving straggler|The moving straggler is gone. The claim is for the 20M job only, and its table has one run per fault|
|P20 (stale)|On 400 machines, losing or adding a tenth, or losing a site, leaves a gap under 3 steps|Withdrawn. 192 machines need up to 4.2 steps, and the README says "several steps' time"|
|P27 (stale)|`SIGTERM` retires a worker at once|It can take 25 s, and the directory is still needed unless the last line begins with `Drained`|
|P42|A running cluster forks from its last commit. A majority of paused workers can fork|`--fork-at` is needed while most workers, or all of a stage's, are absent. A paused or just restarted cluster needs all workers, or `--force`|
|P53|An earlier release can open the run until it is forked or pinned|Not after any start of 0.4.0. The changelog of 074dfce0 said so already|
|P88 (stale)|Only the machines of stage 0 need the token files|A second site needs them too, to take over stage 0|
|P96|`fenmark` loses 1.3% at 8x. Promise 5 had no exception in its own text|1.6% with the new defaults. Promise 5 says that some runs miss it|
|P98, D3|The ratio "is met at each boundary, in each direction"|That sentence is gone. With much validation, only training's own messages meet it|
|P109|A worker below the memory estimate warns, and starts|It refuses to start below a minimum, and `activation_memory_mib` cannot exceed what is free|
|P121 (stale)|On up to 24 machines, `plan` is within 15%|No bound is stated. The measured errors are from an earlier release, and it "has been a third too optimistic at 1.3B"|
|D4|Doubling a subspace model's ratio keeps the loss within 1%, except in narrow models|No bound is stated|
|D5|An export appears only when it is complete and on disk. The old corpus stays until the new one is on disk|`config.json` appears last, and the corpus is replaced once the new one is complete. "On disk" is gone from both|
|Known issues|The README names each open bug that stalls, ends or misreports a run|It names five kinds, and leaves A5, A7, A14, A70, A291, A307, A312, H271, S290 and S306 to [bugs.md](bugs.md)|

The shorter manual also dropped these statements, and the changelog withdraws none of them, so they should still be tested:

|earlier source|statement|
|---|---|
|guarantees#retention|A lease expires within a minute, and a fork whose lease has lapsed is refused (P35b). The disk check counts abandoned steps and pins (P35a)|
|steering#forking|Nothing changes if a worker's check fails (P42). `fork` waits up to 20 s for the workers to rejoin|
|steering#stopping|`stop` names the workers that may still run, and `fork` fails during a stop|
|steering#pins|`pin` fails if no worker answers, or if a stage of the step is gone|
|deployment#which-run-a-worker-joins|Arguments that no run explains are refused only after every `--join` address has answered (P129)|
|data#inputs|Lines may have 1 GiB (P78). An empty JSON Lines file and a Git LFS pointer are invalid. `prepare` never replaces a checkpoint's tokenizer|
|data#tokenizers|An export has the tokenizer and template of its step, or fails and names the object (P152)|
|models#using-a-commit|`evaluate` takes the validation data that the step had, and refuses changed files. `generate` encodes a prompt as the export does. The rule for an abandoned step (P155)|
|models#starting-from-existing-weights|A weights file that changes during a start is an error. A projector that is not orthonormal is refused|

## Limits and caveats that followed a failing run

The history between the two commits does not date single sentences, so each row pairs a new sentence with the failure that the journal records for it.

|limit or caveat|source|the failing run|state of the bug|
|---|---|---|---|
|A group with at most half of the machines takes over only with audits, so neither machine of two does|guarantees#losing-a-site|H220 and H231: a cut-off faulty machine committed wrong steps ([check](independent-check-site-loss.md))|Fixed, by giving up that progress|
|`fork` needs `--fork-at` while most workers, or all of a stage's, are absent|steering#forking|F222 and F228: a cut-off side rolled the others back ([check](independent-check-site-loss.md))|Fixed, by that refusal|
|A paused or just restarted cluster forks only if all workers answer, or with `--force`|steering#forking|F213: a restored backup completed a second majority ([check](independent-check-0.4.md))|Fixed, by that refusal|
|A drain may leave the directory needed: the worker had not joined, a file was unreadable, or the time ran out|deployment#draining|M224 ([check](independent-check-site-loss.md)) and M302 ([check](independent-check-0.4.0.md)): `Drained` without a handover|The last line is fixed|
|The same if a fork interrupts the drain|deployment#draining|F304 ([check](independent-check-0.4.0.md))|The last line is fixed. **There is still no handover**|
|A site whose replicas have withdrawn can lag by more than 9 steps|guarantees#replicas-that-delay-commits|A6: one slow replica took a run from 18 commits per second to 0.2|Fixed, by weakening P9|
|A replica withdraws only if two other machines host its stage|guarantees#replicas-that-delay-commits|H230: unaudited commits beside an auditor in a crash loop ([review](test-changes.md))|Fixed. A5's wait returned, as decided|
|A worker that was away at the end may repeat the remaining steps|guarantees#the-end-of-a-run|A230 and A10|**Documented,** for two or more such machines|
|On hundreds of machines, the loss of a site stops commits for several steps' time|README#known-issues|A290: 17 steps in the simulator, and 4.7 after the fix, against a target of 3|**Documented; the target is missed**|
|About 10,000 pins or snapshots would stall a run|README#known-issues|A21|**Partly fixed.** It was "thousands"|
|Some Qwen exports need an option in llama.cpp|README#known-issues; models#export|T205|**Partly fixed**|
|With much validation, only training's own messages meet the ratio|compression#validation|L5: 8.23 reported, and 5.35 on the link|The reports are fixed. **The ratio is as decided**|
|Doubling a narrow subspace model's ratio has cost 2%, 4.7% and 8%|compression#changing-the-ratio|L7|**Documented.** It moved from the known issues to the manual, and the bound of 1% went|
|Sampling with the default orthogonalization costs 2.0% at eight times the default rate|benchmarks#sampled-backward-pass|That measurement|**Documented**|
|`plan` has been a third too optimistic at 1.3B|planning#accuracy|S290: 33 s predicted, and 52 s measured|**Open**|
|A worker refuses to start below its minimum memory|sizing#memory|A17: a worker with the documented memory crashed|Fixed|
|A worker needs disk space for takeovers and lagging mirrors|sizing#disk|A203 and A291: 32 states where the check counts 27|**A291 is open**|
|A finished run leaves an incomplete archive after 30 s without progress, and the command must be repeated|archive#uploads|R260: the run never exited ([check](independent-check-archive.md))|Fixed, but it took 122 s with reset connections|
|`pin` warns until the archive has the pin and the step|steering#pins|R300: a pin was lost with all disks ([check](independent-check-archive.md))|Fixed, by that warning|
|A restored directory is the run itself, and workers follow its forks|archive#resuming|R258 and R301: they deleted their own later steps ([check](independent-check-archive.md))|They now pin those steps first|
|A copied directory adds no fork to the archive, and a side branch refuses its source's archive|archive#resuming; object-storage#reading-an-archive|R253 and R257: both took over the original's archive ([check](independent-check-archive.md))|Fixed|
|A restore undoes no fork "whose record has arrived"|guarantees#the-archive|R255 and R258: a restore undid a rollback ([check](independent-check-archive.md))|Fixed. A fork whose record has not arrived can be lost|
|Commands other than `worker` fail while the bucket is unreachable|object-storage#token-files|R261: a live `fork` waited without output ([check](independent-check-archive.md))|Fixed|

These failures have no caveat in the README or the manual:

- R259, which bugs.md calls documented: while a fork's origin has not arrived, an archive's readers need `--step`. Only [the journal](object-storage.md#reading-an-archive) says so.
- H271, S306, A307 and A312, which are open, and appear only in bugs.md.
- The pins that a migration adds are not archived, although a run's last line says that the pins are ([check](independent-check-0.4.0.md)).
- While an abandoned pin is lost, no drain completes (the same check).
