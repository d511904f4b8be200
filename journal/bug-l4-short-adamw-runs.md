# L4: A short AdamW run of `fenmark` loses 5.5%

**Found by** a model's measurements (`codec-adamw.md`). It is still open.

**Cause.** Rounding noise delays the steep phase, in which a run of 400 steps ends.

**Attempt: trellis coding.** The entropy coder decodes a message's symbols in parallel, so a symbol's distribution cannot depend on the trellis state. A prototype with 8 states
and one distribution for both codebooks coded 20,000 Gaussian values. It was compared with the present dead-zone rounding by error plus rate, each with its best distribution:

| bits per value | 0.5 | 1.0 | 1.6 | 2.0 | 2.6 | 3.6 |
| --- | --- | --- | --- | --- | --- | --- |
| gain, dB | 0.11 | 0.29 | 0.47 | 0.59 | 0.66 | 0.72 |

That is half of the expected 1 dB, and a tenth of the forward noise, where the gap must nearly halve. It was not built into the codec.
A pair of training runs at width 256 was not finished.

**Attempt: the gradients' noise.** In a prototype at width 128, noise in the gradients alone cost 5.6 and 8.5%, and noise in the activations alone -1.1 and 2.4%. The variants below
target the gradients. The model has width 128 and 8 stages, and trains for 1,000 steps of 8,192 tokens (`loss-study-plan-0.4.md`); its steep phase lasts from about step 500 to 900.
Seed 3 was added after the first two had shown no delay. All ran on 40c4d4d, with unit slope, and with coded validation that took up to an eighth of the forward bits.

| variant | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| Uncompressed | 3.0003 | 3.1589 | 2.9521 |
| The defaults | +0.7% | -2.4% | +6.1% |
| No error diffusion, which I suspected of moving noise to repeated tokens | +0.4% | -4.3% | +14.3% |
| A corrected second moment, emulated by multiplying stage s's rate by 1.12^((7 - s) / 2) | +1.7% | -5.6% | +3.8% |
| 0.3 more gradient bits for 700 steps, then 0.7 fewer | +1.5% | +0.7% | +10.8% |
| A dead zone with unit slope instead of dither | Stopped: 5.00 at step 300, against 3.92 | | |

No variant halves the gap in every seed, so none was built. The start of the steep phase varies more between seeds than any variant moves it, and this proxy would need tens of seeds
to resolve 1%. The corrected second moment is the best lead, at a mean of 0.0% against +1.5%. Its emulation is also a higher rate, which the uncompressed runs did not get.
Ablations by boundary and finer error diffusion remain untried, and `fenmark` was not run again.

**Test.** `test_recorded_short_adamw_run_loses_at_most_three_percent` is expected to fail. It reads the recorded run of commit 8a40d49, which predates compact axes.
A run of `fenmark` takes 13 core-hours, and today's corpus needs a new reference, so the corrected second moment is still untried on it.
`test_short_adamw_run_loses_at_most_three_percent` trains 8 stages of width 64 for 300 steps on generated text, and is expected to fail with +10.6%. With 4 stages, it has +2.3%.
