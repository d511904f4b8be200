# T16: `transformers_weights` is ignored

**Found by** an independent model's test.

**How it showed.** A run started from other weights than transformers loads.

**Cause.** Only the default file names were tried.

**Fix.** The file or index that `config.json` names comes first.

**Test.** `test_config_names_the_weight_file`.
