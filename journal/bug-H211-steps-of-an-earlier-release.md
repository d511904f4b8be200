# H211: the advice to roll back is late for steps of release 0.3.1

Release 0.3.1 kept a machine's first unaudited step only in that machine's own metadata. If the directory was erased at the upgrade, the
advice named the first unaudited step after the upgrade, or was absent, although earlier commits were wrong.

The information cannot be recovered, so the advice now says that. A worker that opens metadata without `machine_key` adds the entry
`kUnrecordedMachines` to `UnauditedStepLog`, for each run of its history. The entry spreads and is stored like the others, so it outlasts the
last upgraded directory. While such a run's step 1 is in the lineage, every excluded worker gets the sentence, with or without a recorded step.

| option | result |
| --- | --- |
| Advise a rollback to step 0 | Claims what is not known, and discards a whole run for any exclusion |
| Omit the sentence if the faulty machine's directory was upgraded | An earlier directory on that machine may have been erased, and 0.3.1's record missed the steps between audits (H114) |
| Store the first step of this release in every run | Names the boundary, but costs every new run a metadata write before its first commit. The operator knows when the upgrade was |

Limit: the sentence stays after a rollback to a step of the earlier release, because the steps before it have no record either.

**Test.** `test_advice_says_that_an_earlier_release_has_no_record` had no advice before the fix.
