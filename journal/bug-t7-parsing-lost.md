# T7: Mixed or forked chats lose `--parse-special-tokens`

**Found by** an independent model's test.

**How it showed.** The export encoded `<|im_start|>` as 10 text tokens.

**Cause.** The last directory's settings won, and the run's record was never updated.

**Fix.** The settings of all corpora are merged, also at a fork. Different start tokens or templates are refused, except for data that the run has already used.

**Test.** `test_export_encodes_decodes_and_stops_as_in_training`.
