# T403: A subspace export's tensors and modules have different names

**Found by** an independent model's tests.

**How it showed.** transformers 5 resumed fine-tuning without the trained anchors, and 4.57 with disk offloading loaded zero
projectors.

**Cause.** `from_pretrained` renamed `anchors.*` and `projectors.*` by `key_mapping`. `save_pretrained` reverses that, and
`load_state_dict` and offloading do not apply it.

**Fix.** The export stores `model.subspaces.*`, and the mapping is gone. `data.initial_weights` already accepted both names, and
hashes the short ones, so digests are unchanged. Earlier exports have their own module, and load as before.

The names alone did not fix offloading: 4.57 never loads the buffers of a module on disk. The model now asks for
`offload_buffers`, and the projectors are used inside a call of their module. With 4.57.6 and 5.17, four device maps then gave the
same loss. That check was by hand, because the tests' environment has neither 4.57 nor `accelerate`.

**Cost.** Scripts that read those tensors from the file need the new names.

**Test.** `test_export_resumes_and_serves_concurrent_requests`. The other tests of that file import the earlier names.
