# T27: `generate` stops only at the first of several end tokens

**Found by** a model's review.

**How it showed.** It continued past tokens at which the export stops.

**Cause.** It knew only the token that ends the data's documents.

**Fix.** `generate` and the export take their stop tokens from one function, which includes the lists of `config.json` and `generation_config.json`.

**Test.** `test_generate_starts_and_stops_like_the_export`.
