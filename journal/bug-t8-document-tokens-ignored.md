# T8: An export ignores `--end-token` and `--start-token`

**Found by** an independent model's test.

**How it showed.** Documents ended with ID 0, and transformers waited for ID 2.

**Cause.** The checkpoint's settings were copied unchanged.

**Fix.** The export adds every end token of the run's data to `eos_token_id`, and prepends the data's start token. A file whose value is unchanged keeps its bytes.

**Test.** `test_export_encodes_decodes_and_stops_as_in_training`.
