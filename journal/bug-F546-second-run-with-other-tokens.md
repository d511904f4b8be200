# F546: an empty worker with other token files started a second run

**Found by** an independent model's test.

**How it showed.** An empty worker with one changed token file joined a running cluster of one stage. It began a run at step 0, "because no worker that answered had a stored run".

**Cause.** While it looked for the run's files, it declined each hello before the search for a run had seen it. The declined address still counted as having answered.

**Fix.** The search sees every hello (`RunSelector::OnDeferredHello`). The worker now exits with 1, and names the difference.

**Test.** `test_an_empty_worker_with_other_tokens_starts_no_run_beside_a_stored_one`.
