# M506: a worker said `Drained` with the only copy of unlisted steps

**Found by** an independent model's test of [unlisted steps](unlisted-abandoned-steps.md). After a fork through a stale majority, one worker alone had steps 1,000 to 3,000. Its last line said that its disk was no longer needed.

**Cause.** Unlisted steps are not handed over, and `Drainer` ignored them.

**Fix.** The handover is unchanged, but the last line names such a step, and advises keeping the directory.

**Cost.** It does so even if others have copies, because their records do not say of which stages. A live fork often leaves an unlisted step until its first mirrored snapshot.

**Test.** `test_drain_names_unlisted_steps`.
