# M25: The tokenizer is not mirrored

**Found by** an independent model's test.

**How it showed.** After stage 0's site was released, the export had no tokenizer.

**Cause.** Only workers with the data recorded it.

**Fix.** `FileReplicator` copies it to every worker, once per site across a link. A holder without it is no mirror.

**Test.** `test_site_without_data_gets_the_tokenizer`.
