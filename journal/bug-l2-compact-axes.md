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

With 8,192 tokens per step and Muon, the validation loss at step 25 of 100 was 2.2879 against 2.2702: +0.8%. The runs were stopped there for lack of CPU time.
The old gap grew with the steps, so this does not establish the gap at step 100. The run with 16,384 tokens was not repeated.

**Tests.** `CompactAxesTest` and `CompressionDefaultsTest.AStandardModelKeepsItsBitsInASmallStep`.
