# L4: A short AdamW run of `fenmark` loses 5.5%

**Found by** a model's measurements (`codec-adamw.md`). It is still open.

**Cause.** Rounding noise delays the steep phase, in which a run of 400 steps ends.

**Attempt: trellis coding.** The entropy coder decodes a message's symbols in parallel, so a symbol's distribution cannot depend on the trellis state. A prototype with 8 states
and one distribution for both codebooks coded 20,000 Gaussian values. It was compared with the present dead-zone rounding by error plus rate, each with its best distribution:

| bits per value | 0.5 | 1.0 | 1.6 | 2.0 | 2.6 | 3.6 |
| --- | --- | --- | --- | --- | --- | --- |
| gain, dB | 0.11 | 0.29 | 0.47 | 0.59 | 0.66 | 0.72 |

That is half of the expected 1 dB, and a tenth of the forward noise, where the gap must nearly halve. It was not built into the codec.
A pair of training runs at width 256 was not finished. More bits during the steep phase remain untried.

**Test.** `test_recorded_short_adamw_run_loses_at_most_three_percent` is expected to fail. It reads the recorded run, which predates compact axes.
