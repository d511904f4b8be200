# T200, T208: Tensors of a subspace export are ignored, and it is no ordinary transformers model

**Found by** an independent model's tests.

**How it showed.** After `resize_token_embeddings`, a run at a rate of 0 went from a loss of 3.13 to 6.57. Changed `projectors.N` had no effect.

**Causes.** `ReadTensor` returned false for a table of another size, which meant "initialize it". The projector came from
`codec_states.N` alone. Only names under `model.` and `lm_head.` were checked, and the expansions never. transformers 5 sets
`requires_grad` on every floating-point parameter that it loads.

**Fix.** A new run lists the tensors that it uses, and refuses all others, and those that `config.json` implies but the files lack.
Anchor tables of another length keep their rows, and added tokens get the mean row, which matches the mean embedding that
transformers gives them. Projectors and expansions are buffers in the exported module. `adapts_initial_subspaces` keeps stored runs as they were.

**Options for changed projectors.** `projectors.N` is the trained projector after a rotation and a rounding to 8 bits, so it never equals
the codec's. Validation loss in the first four steps at a rate of 0, width 128, three stages, 8x:

| start | Muon (3.3478 at the export) | AdamW (3.5418) |
| --- | --- | --- |
| `projectors.N`, rotated back to the codec's basis | 3.3459 to 3.3488 | 3.5376 to 3.5414 |
| `projectors.N` as it is | 3.3462 to 3.3505 | 3.5406 to 3.5411 |

The guess that principal axes would hurt the first quantized steps was wrong, so the rotation was dropped. Always starting from
`projectors.N` rounds twice (the projections differ by 0.0013 at width 64). Chosen: the codec's state where it exists and agrees within the
rounding bound, which is about 3% of a column's norm; a refusal where the two disagree; and `projectors.N` without it, because
`save_pretrained` does not copy that file. An elementwise tolerance would hide changes of 20% at width 2,048.

**The base class.** The files keep the names `anchors.*` and `projectors.*`, and `key_mapping` moves them into the base model. Under the same
names there, transformers 4.57 took them for a head's tensors and left them on the meta device, so they are in a submodule. `inputs_embeds`
has no IDs, so the nearest embedding selects the anchors. vLLM was not run.

**Tests.** `test_subspace_exports.py`. Its client also ran with transformers 4.57.6.
