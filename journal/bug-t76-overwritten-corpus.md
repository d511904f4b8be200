# T76: Overwritten corpus

**Found by** an independent model's test.

**How it showed.** After `prepare --overwrite` with a lone `tokenizer.json`, an export has the previous tokenizer's chat template.

**Cause.** The replacement keeps `tokenizer_config.json`, which exports now read.

**Fix.** Not attempted.

**Test.** `test_overwrite_discards_the_previous_tokenizer_config`, which is expected to fail.
