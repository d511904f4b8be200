# T99: `adapter_model.bin` beside the initial weights is ignored

**Found by** a model's review.

**How it showed.** A run started from the base weights without an error, although the manual says that an adapter is refused.

**Cause.** An adapter was recognized by the names of its tensors, which are read only from safetensors files.

**Fix.** A new run refuses a directory with that file. A stored run resumes as before.

**Test.** `test_pickled_adapter_is_refused_only_for_a_new_run`.
