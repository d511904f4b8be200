# T20: Exports fail or cannot be saved

**Found by** an independent model's test.

**How it showed.** `export` asked for `--end-token`, failed on a mount point, or replaced the working directory. `save_pretrained` failed for a `qwen2` export's tokenizer.

**Cause.** The export shared a check with `prepare`, always renamed its directory, and registered transformers' own class as custom code.

**Fix.** Only `prepare` needs an end token. A directory that cannot be replaced gets the files one by one, `config.json` last. The custom code defines a subclass.

**Test.** `test_foreign_tokens_beside_a_lone_tokenizer_are_exported`, `test_export_keeps_the_working_directory`, `test_export_encodes_decodes_and_stops_as_in_training`.
