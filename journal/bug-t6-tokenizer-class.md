# T6: An export's `model_type` selects another tokenizer class

**Found by** an independent model's test.

**How it showed.** A Mistral's `llama` export dropped every space, and GPT-2's tokenizer gave other IDs in a `qwen3` export.

**Cause.** A model's own tokenizer class replaces the rules of `tokenizer.json`, which training used.

**Fix.** The export names the generic class. It keeps Qwen's only if the rules are Qwen's.

**Test.** `test_export_encodes_decodes_and_stops_as_in_training`.
