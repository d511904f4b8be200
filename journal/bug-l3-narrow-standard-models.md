# L3: A standard model of width 128 loses more than 3%

**Found by** a model's measurements (`codec-adamw.md`, `codec-vocabulary.md`).

**Causes.** Codec versions took up to a third of a small step's bytes, and AdamW had a standard model by default although a subspace loses less at this width.

**Fix.** Compact axes (`bug-l2-compact-axes.md`), and the subspace method for AdamW from scratch at widths 128 to 255. Such a run's export is no longer a plain Llama,
unless it sets `standard_model = true`. Only width 128 was measured.

Byte tokens of Python's standard library, 8 stages, 400 steps of 4,096 tokens, default rates:

| run | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| Muon, uncompressed | 1.2881 | 1.2904 | 1.2926 |
| Standard model, whole rotations | +4.6% | | |
| Standard model, compact axes | +2.3% | +2.2% | +2.6% |
| AdamW, uncompressed | 1.4317 | 1.4435 | 1.4260 |
| Standard model, compact axes | +1.9% | | |
| Subspace of rank 64 | -1.6% | -1.2% | 0.0% |

**What remains.** A vocabulary of 32,768 at width 128 still gets a standard model, which had +3.5% with 131,072 tokens per step. Versions were already cheap there, and it was not run again, with or without unit slope (`codec-unit-slope.md`).

**Tests.** `CompressionDefaultsTest.AdamWUsesTheSubspaceMethodAtWidth128`, and the long test `test_standard_model_of_width_128_loses_at_most_three_percent`.
`test_narrow_standard_model_loses_at_most_three_percent` trains 4 stages of width 128 for 150 steps on generated text, and is expected to fail with +12.2%.
