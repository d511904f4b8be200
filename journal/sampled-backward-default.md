# Where the sampled backward pass is the default

**Problem.** Sampling attention and the logits (`sampled-attention.md`, `sampled-logits.md`) is unbiased, but adds variance. The 3% promise is judged against exact,
uncompressed bf16, and int8's bias once showed only after thousands of steps. So the default needs measurements of its own.

## The runs

The sizes and seeds were fixed before any sampled run began. Each pair has the same seed and data, Muon, int8, `newton_schulz_version = 1`, no folding, and sequences of
2,048 tokens, so that attention really drops queries. The machine was loaded, and the two runs of a pair ran at different times, so CPU times are good to about 5%.
The pair with a standard model was added later, and ran side by side.

| run in `loss_results.jsonl` | exact | sampled | change | CPU seconds | largest `attention_score` |
| --- | --- | --- | --- | --- | --- |
| `half_seed1` | 2.4407 | 2.4596 | +0.77% | 2,293; 1,792 | 18.1; 17.3 |
| `half_seed2` | 2.5150 | 2.5048 | -0.41% | 2,321; 1,734 | 18.3; 18.9 |
| `half_seed3` | 2.5234 | 2.5097 | -0.54% | 2,317; 1,744 | 16.3; 18.6 |
| `half_rate0.16` | 3.3282 | 3.3436 | +0.46% | 2,311; 1,777 | 25.6; 25.9 |
| `half_standard` | 2.8171 | 2.8215 | +0.16% | 1,368; 1,110 | 14.1; 14.0 |
| `vocabulary_32000` | 3.9493 | 3.9355 | -0.35% | 1,275; 729 | 15.2; 15.3 |
| `narrow_10000` | 2.0556 | 2.0546 | -0.05% | 4,410; 3,326 | 18.5; 19.7 |
| SmolLM2-135M, not in that file | 2.2337 | 2.2341 | +0.02% | 2,558; 2,083 | 14.5; 14.5 |

- The half-width runs end in their steep phase, where a small lead or lag is magnified. Their mean change is -0.06%, with a standard error of 0.4%. At step 100, all three and the
  high rate were 0.4 to 0.6% behind, which is the only consistent cost that I saw.
- From step 1,500 to 10,000, the narrow run's validation losses are within 0.4% of the exact ones, with either sign. Its scores at each quarter are 17.7, 16.3, 16.8 and 18.0,
  against 16.5, 15.6, 15.6 and 16.9: about 1 higher, and not growing.
- I expected a large vocabulary to suffer, because a rare token's row of the head now gets a few large gradients instead of many tiny ones, and AdamW normalizes them. It did not.
- SmolLM2 had two uncompressed stages, 100 steps of 4 sequences of the Linux documentation's ASCII files, and 16 validation sequences. The sampled run was 0.0009, 0.0007, 0.0005 and 0.0004 behind
  at each quarter, while training gained 0.04 from the first to the last.
- The prototype had measured +0.2% on `fenmark`, and +0.4% and +0.1% over 3,600 steps at width 256. `plan`'s estimate adds 0.3%, on the cautious side of all these.

The corpus is that of the recorded runs: `narrow_adamw_2400_seed1` (478f457) and `narrow_adamw_1000_seed1` (f7e285b) gave their recorded losses again, to four digits. My first check used
`narrow_muon`, which had 3.81 against a recorded 4.15 at step 200. That row is from release 0.1.0, so rows of that age are no reference for today's runs.

    scripts/build_corpus.py --vocab-size 32000 --min-tokens 30e6 --output data/corpus32000

## At equal CPU time

A longer run's early loss is no fair comparison, because its rate has not decayed. So the two pairs that favoured the exact pass most, and SmolLM2, got an exact run with fewer steps and its own schedule.

| run | exact: steps, CPU seconds, loss | sampled: steps, CPU seconds, loss |
| --- | --- | --- |
| `half_seed1` | 313, 1,794, 2.8735 | 400, 1,792, **2.4596** |
| `half_rate0.16` | 308, 1,838, 3.4618 | 400, 1,777, **3.3436** |
| SmolLM2-135M | 81, 2,075, 2.2420 | 100, 2,083, **2.2341** |

The first difference is large because these steps are in the steep phase.

## With all new defaults

At 65a60ea, the defaults also have `newton_schulz_version = 2`, and for `fenmark` folded bases and a projector that learns from every 16th token. The full run has the rate 0.04 of its
recorded references, and not the 0.02 of `configs/fenmark.toml`. It is one seed, and the references were not run again.

| `fenmark`, validation loss at step | 100 | 200 | 300 | 400 | gap |
| --- | --- | --- | --- | --- | --- |
| Exact, uncompressed bf16 (`full_muon`) | 3.1857 | 2.1657 | 1.8913 | 1.7709 | |
| Exact, 8x (`full_muon_8x`) | 3.2445 | 2.1786 | 1.9035 | 1.7933 | +1.26% |
| The defaults, 8x (`full_muon_8x_sampled`) | 3.2647 | 2.1838 | 1.9116 | **1.7993** | **+1.60%** |

The target was 2.2%. The run took 17,140 CPU seconds on contended cores, and its largest `attention_score` was 49, with 42 at the end.

| run | loss | against the exact run with version 1 | CPU seconds |
| --- | --- | --- | --- |
| `half_seed1_defaults` | 2.4438 | +0.13% | 1,727 |
| `half_seed2_defaults` | 2.5052 | -0.39% | 1,699 |
| `half_seed3_defaults` | 2.5121 | -0.45% | 1,785 |
| `half_rate0.16_defaults` | 3.3954 | **+2.02%** | 1,846 |

The last run was 1.1 to 1.4% behind at each earlier validation, where sampling alone was at most 0.6% behind. That points to version 2, but it is one seed, and its scores stayed lower (20).
The rate is far above the best one, since 0.02 ends at 2.44, so a slightly larger update would explain it. I did not test that.

## The rule

| option | verdict |
| --- | --- |
| Always | AdamW's gap is dominated by gradient noise (`codec-adamw.md`), and bf16 is what users choose as the reference. Neither was measured |
| Wherever the precision is int8 | Narrow models have seeds at +2.7 and +2.8%, where 0.3% breaks the promise |
| A list of methods and ratios | It would repeat the loss estimate, and miss its dependence on the boundaries and the bits |
| **Muon in int8, width 256 or more, 8,192 tokens per step or more, and an estimated compression gap of at most 2%** | Built. Settings without an estimate stay exact |

The rule has one extrapolation. The estimate covers widths up to 576, and wider models count as that wide, so the 1.3B job samples. Its loss cannot be measured
here with either pass. Widths 128, 256, 512 and 576 show no trend.

The default depends on the resolved codec, so it is set after the definition is validated, and not by the table's `set_default`. Moving its row to the table's end
would have written a second `[training]` table into `resolved_config.toml`.

A fork inherits the value, so that no stored run changes by itself. One to AdamW or bf16 selects `"exact"`, as one to AdamW already selects bf16. A fork to a higher ratio keeps sampling,
and the notice at its start counts it. `plan --max-loss-gap` turns sampling off before it gives up a ratio, because a slow link costs more than the backward pass.
