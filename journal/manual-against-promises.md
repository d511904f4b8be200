# The manual of 0.3.1 against the list of promises

A model compared the manual with the rows D, C and W of [promises.md](promises.md). "By reading" means that it read the code and ran nothing.
Bug IDs are those of [bugs.md](bugs.md). A promise whose bug is open stays in the manual, and the bug is a known issue in the README.

|row|outcome|page|evidence or reason|
|---|---|---|---|
|D1|Restored|guarantees#assumptions|`CommitTest.TheGradientsOfAFaultyWorkerThatDiesBeforeItsAuditAreNotCommitted`. The catch-up limit is H10's|
|D2|Restored|steering|`test_a_fork_without_changes_has_the_losses_of_the_unbroken_run`|
|D3|Restored; bug L5|compression|A standard model's validation messages exceed the ratio|
|D4|Restored; bug L7|steering#forking|Lowering holds. Doubling [cost 1.8 to 4.7%](bug-l7-scalar-fork-halves-rank.md) at width 128|
|D5|Restored|models#export, data|By reading `ExportModel` and `CorpusReplacement`; T10. In a directory that cannot be replaced (T20), `config.json` appears last|
|D6|Restored|deployment#when-a-worker-does-not-join|`test_worker_with_a_wrong_secret_or_of_another_run_is_refused`. A restarted worker retries instead (A8)|
|D7|Restored|guarantees#the-commit-interval|`StoreTest.AFullDiskLeavesTheLastCommitAndNoPartialFile`; M33, M37|
|D8|Restored|deployment#worker-options|`test_state_and_secret_are_private`|
|D9|Restored|deployment#preparing-a-machine|`test_idle_connections_leave_descriptors_for_saving`; A4, A9, A27|
|D10|Restored|models#using-a-commit|`test_generate_depends_only_on_its_arguments` now also compares AVX2 with the machine's best instruction set|
|D11|Restored|benchmarks#loss|`benchmarks/drift.py` checks it. The figure over 100,000 steps is from 0.3.0 or earlier. A repetition, ended for lack of CPU time, had 27,508 to 28,688 KiB from step 4,851 to 13,647|
|D12|Restored|deployment#running-under-systemd|By reading: `StateDirectory=` implies `RequiresMountsFor=`, says systemd.exec(5)|
|D13|Restored|verification#auditing-a-run, monitoring#alerts|By reading `src/audit` and `SpeedTracker`|
|C1|Resolved|guarantees|It names the limit of audits, as the README already did (H10)|
|C2|Resolved|concepts#saved-progress|Steps between saves commit with the next saved one. The log no longer ends at an unsaved step (M14)|
|C3|Resolved|guarantees#promises|"One exception" is replaced by the waits and stops that the page already listed|
|C4|Resolved|guarantees#the-commit-rule|It names `audit_every`. A suspect gets a third machine with `rebalance_delay_ms = 0` too, as configuration#runtime already said|
|C5|Resolved|README#results|It names the rate 0.04. The rate 0.02 was not measured with that batch|
|C6|Resolved|formats#wire-protocol|From 0.2.0 on. The program of 0.1.0 cannot be changed|
|C7|Resolved|deployment#worker-options|It says "as far as their memory and data allow", which the changelog of 0.3.0 omitted|
|C8|Resolved|benchmarks#13b-shapes|Both pages say 78 GiB|
|C9|Resolved|`plan --help`|"Estimated"|
|C10|Resolved|`evaluate --help`|It no longer mentions boundaries|
|C11|Resolved|`stop --help`|It names the three cases without a save|
|C12|Resolved|configs/fenmark*.toml|The comments list five quantizers, and say that workers read the link rates|
|C13|Resolved|The systemd unit|Its comment names `/root`|
|C14|Resolved|configuration#checkpoint, concepts|`keep_last` counts saved steps, and mirroring follows the link's rate|
|W1|Stays|guarantees#assumptions|H10, decided under "Promises that conflict"|
|W2|Already removed|guarantees|M14 is fixed|
|W3|Stays|guarantees#the-commit-interval|By design. Unsaved steps are not committed, so B1 holds|
|W4|Stays|guarantees#faulty-hardware|H8, decided under "Promises that conflict"|
|W5|Stays|guarantees#when-a-run-stalls|These waits are the commit rule. Waits that are bugs (A5, A6) are known issues. One machine's NaN no longer stops the run (H11)|
|W6|Removed from the promise; bugs L2 to L4|guarantees#promises|Promise 5 has no exception. compression#where-the-loss-exceeds-3 keeps the measured cases and their remedies|
|W7|Stays|README#results, compression|Facts about the measurement, not an exception|
|W8|Narrowed|guarantees#assumptions|Validation is audited (H9). The rest is H10's decision, or a setting|
|W9|Narrowed|guarantees, steering|The end of a run mirrors every retained step (M1, M24), and a pin that came too late fails (F17). One copy is M16's decision. The 9 commits and `stop` are by design|
|W10|Stays|deployment#worker-options|By design: `--stage` is the operator's placement. Its replicas get a second machine (H1)|
|W11|Stays|steering#upgrading|No bug row. Keeping those digests would keep the biased rounding|
|W12|Stays|steering#upgrading|No bug row. Earlier releases cannot be changed|
|W13|Stays|benchmarks#goodput|A measurement, not repeated|
|W14|Stays|benchmarks#loss|A measurement, not repeated|
|W15|Stays|README#limits|What was tested|
|W16|Stays|planning#accuracy|A measurement, not repeated|
|W17|Stays|compression#two-methods|A measurement, not repeated|
|W18|Stays|guarantees#assumptions|The fault model|
