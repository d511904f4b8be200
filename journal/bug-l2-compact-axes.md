# L2: Codec versions take most of a small step's bytes

**Found by** a model's measurements (`trained-weights.md`).

**How it showed.** SmolLM2-135M lost 8% with 8,192 tokens per step. With 1,024, its training loss at step 8 was 10.32 against 1.88.

**Cause.** Each version of a standard model had two matrices of `hidden_size^2` bytes, and each feedback one, whatever the step's budget was.

| option | verdict |
| --- | --- |
| Whole rotations every few steps, or in parts | Not built. At 1,024 tokens, 5% of the bytes is one pair of rotations in 90 steps. A worker that joins needs earlier versions, and each new epoch sends them again |
| Only the leading axes, in every step | **Built.** A version stays self-contained, the ratio holds in each step, and the protocol is unchanged |

**Fix.** With `compression.compact_axes`:

- Each direction's axes are as many Householder reflections as fit in 2.5% of a step's bytes. The rotation keeps its full rank. The other axes stay near the
  coordinate axes, whose scales each message describes anyway.
- The owner computes the gradients' covariance from what it decodes, so the feedback has only metrics. That covariance includes the rounding noise.
- Covariances are of normalized rows, so that a few large rows do not choose the axes.

The three parts were not measured separately, and the share and the reflections' bits were not tuned. The run with 1,024 tokens now has 2.08 at step 8.
Subspaces, whose projectors are part of the model, still send them whole. Stored runs keep their digests, and a fork can turn the setting on.

One run with 8,192 tokens per step, 8 stages, Muon and the defaults, validated on 32 sequences of a newer build of the corpus:

| step of 200 | 50 | 100 | 150 | 200 |
| --- | --- | --- | --- | --- |
| Uncompressed bf16 | 2.1956 | 2.1558 | 2.1345 | 2.1283 |
| 8x | 2.2336 | 2.1926 | 2.1797 | 2.1734 |
| gap | +1.7% | +1.7% | +2.1% | +2.1% |

The gap at step 100 was +7.7% before. With its validation messages, the run's ratio is 5.35 (L5).

The run with AdamW, which had +8.2% at step 100, was repeated with commit 31e75ae4 on the Linux documentation. It has the same constant rate, and 1% of validation, so the reserve is on and
the ratio is 8.22. Both runs were evaluated on 32 sequences:

| step | 50 | 100 |
| --- | --- | --- |
| Uncompressed bf16 | 2.3152 | 2.2815 |
| 8x | 2.3463 | 2.3092 |
| gap | +1.3% | +1.2% |

So both cases with 8,192 tokens are within 3%, with one seed each. The runs with 16,384 tokens, which leave the codec more bytes, were not repeated, and smaller steps were not measured.

**Tests.** `CompactAxesTest` and `CompressionDefaultsTest.AStandardModelKeepsItsBitsInASmallStep`.
