# F42: `verify` failed a stopped run with an interrupted switch

Found by an independent model's test.

**Symptom.** It said that no directory holds a stage of the last commit.

**Cause.** It skipped the directories that had not completed the switch, which held that stage of the fork's origin.

**Fix.** The search for the last commit's states includes the skipped directories and their earlier stores.

**Tests.** `test_verify_finds_the_origin_in_a_worker_that_has_not_switched`.
