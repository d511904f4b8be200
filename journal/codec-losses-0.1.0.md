# Loss and CPU time of release 0.1.0

The measurements of the released subspace method, with `fenmark`'s full batch and mostly 400 steps. Its validation passages came from the
documents of the training data. `codec-standard-model.md` has the later runs.

## Loss

Validation loss, through the compressed boundaries, against uncompressed training with the same seed
and data. The baseline has no anchors and 12-bit gradient sums; compressed runs have the default 8 bits,
and the anchors' extra parameters.

**`fenmark`, 400 steps,** with `optimizer.learning_rate = 0.04` on both sides. That is the baseline's
best of 0.01, 0.02, 0.04 and 0.08; the 0.02 in `configs/` ends 2.8% higher.

| `ratio` | measured | rank | seed | uncompressed | compressed | gap |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | 8.06 | 192 | 1 | 1.6554 | 1.6750 | +1.2% |
| 8 | 8.06 | 192 | 2 | 1.6512 | 1.6701 | +1.1% |
| 8 | 8.06 | 192 | 3 | 1.6609 | 1.6699 | +0.5% |
| 32 | 32.3 | 96 | 1 | 1.6554 | 1.7106 | +3.3% |
| 64 | 64.8 | 64 | 1 | 1.6554 | 1.7570 | +6.1% |

32x is just outside 3%. 16x was measured only at half width, below.

**`fenmark`, 1,500 steps** at 8x, on 197M tokens that are each read once, at a rate of 0.02 on both sides and
with 10-bit sums in the baseline: the gap stays within 0.3% from step 400 on, and ends at +0.06% (1.0733
against 1.0727).

![Loss against ratio, and over a long run](../docs/images/loss.png)

**Half width:** hidden size 256, 400 steps of 32 x 1,024 tokens, one seed. Each gap is against the
uncompressed run with the same learning rate. The baseline is better at 0.04, and the gaps are wider there.

| settings | rate 0.02 | rate 0.04 |
| --- | --- | --- |
| uncompressed | 2.2242 | 2.1287 |
| 8x | -1.2% | +0.5% |
| 16x | -0.3% | +1.1% |
| 32x | +1.2% | +2.4% |
| 64x | +4.7% | +5.4% |
| 128x (139x measured) | +17.1% | |
| 32x, `quantizer = "scalar"` (36x measured) | +5.4% | |
| 32x, `quantizer = "rvq"` (33.8x measured) | +5.7% | |
| 32x, `quantizer = "transform_rvq"` (33.7x measured) | +4.4% | |
| 8x, `quantizer = "bf16"` (10.3x measured) | +2.8% | |
| 32x, `learn_projector = false` | +1.2% | |
| 32x, `anchors = false` | +25.9% | |
| The rank of 32x with no quantizer (5.2x measured) | 0.0% | |
| 32x at boundaries 2 and 5 only | +0.6% | |
| 8x, `optimizer.gradient_bits = 4` | +1.6% | |
| 8x, `training.update_delay = 1` | +7.0% | |
| uncompressed, `training.update_delay = 1` | +10.4% | |

**Other shapes and data** at 8x, with the same batch and the default settings (rate 0.02):

| corpus | hidden size | stages x layers | gap |
| --- | --- | --- | --- |
| manual pages in 13 languages | 256 | 8 x 1 | -0.5% |
| English and C | 768 | 2 x 1 | -2.8% |
| English and C | 128 | 16 x 1 | -2.5% |
| English and C | 192 | 4 x 3 | -1.6% |

`benchmarks/loss_results.jsonl` holds every run's settings, commit and validation curve.

    scripts/build_corpus.py
    scripts/build_corpus.py --min-tokens 205e6 --output data/corpus-long
    scripts/build_corpus.py --corpus manpages --min-tokens 20e6 --output data/corpus-manpages
    benchmarks/loss_study.py run half_uncompressed half_32x  # About 10 minutes each on 8 cores.
    benchmarks/loss_study.py run uncompressed_seed1 8x_seed1  # About 15 core-hours each.
    benchmarks/loss_study.py table
    benchmarks/loss_study.py plot  # Needs python3-matplotlib.

Results do not depend on the hardware, but they do depend on the commit:

- The `fenmark` runs at 8x have the numerics of 2ed3cc0, whose `transform` quantizer does not predict
  rows. The other compressed runs have those of 9167212.
- All had 1.8% more bytes per message than the default now gives, which reserves them for resent messages.
- The 64x run and the half-width runs at 0.04 have `anchor_learning_rate = 0.1`, half the default. At
  32x on `fenmark` that changes the loss by 0.1%.
- The `fenmark` runs were spread over machines with `farpipe worker`. Their ratios are from the bytes
  that `farpipe train` sent in 5 steps with the same compression settings.

## Error and CPU time

`cmake --build build --target codec_benchmark && build/benchmarks/codec/codec_benchmark` compares the
quantizers at `fenmark`'s shapes and equal bytes. Its data is synthetic and has no repeats to predict, so
real activations do better with `transform`. Errors are relative squared errors of the projected values,
and are comparable only at equal rank.

| ratio | quantizer | rank | bits | forward error | backward error |
| --- | --- | --- | --- | --- | --- |
| 8x | `transform` | 192 | 5.06 | 0.0007 | 0.0004 |
| 8x | `transform_rvq` | 192 | 4.95 | 0.0030 | 0.0029 |
| 8x | `rvq` | 192 | 5.00 | 0.0046 | 0.0045 |
| 8x | `scalar` | 160 | 6 | 0.0010 | 0.0010 |
| 32x | `transform` | 96 | 2.33 | 0.032 | 0.020 |
| 32x | `transform_rvq` | 96 | 2.16 | 0.060 | 0.054 |
| 32x | `rvq` | 96 | 2.16 | 0.087 | 0.085 |
| 32x | `scalar` | 48 | 4 | 0.011 | 0.011 |

At 8x, codec, hashing, saving and TLS take 13.7% of a middle stage's CPU time, and the anchors another 1.3%:

| part | share of a worker's CPU time |
| --- | --- |
| The codec's matrix products, which grow with the rank | 7.5% |
| Prediction, step search, rounding and entropy coding | 5.2% |
| Updating and loading codec versions | 0.3% |
| TLS | 0.4% |
| Hashing | 0.2% |
| Saving | 0.1% |

The figures come from the call stacks of `perf record -g -p PID` over three steps of `farpipe launch configs/fenmark.toml`, built with
`-fno-omit-frame-pointer`, on a Zen 5 virtual machine. Workers `s2a` and `s5a` agreed within 0.1 point. The kernel's own writeback threads are not included.

## Drift

`benchmarks/drift.py --output DIR` trains a tiny model (width 32, rank 16, RVQ, constant learning rate)
for 100,000 steps on four worker processes, and kills one in each tenth of the run. Twice a second it
computes `max|A^T A - I|` in fp64 from the checkpoint files. At commit `2ed3cc0`, on a loaded Zen 5
machine with the state directories in tmpfs:

| steps | largest error | memory of the worker that is never restarted, MB | all disks, MB | median step, ms |
| --- | --- | --- | --- | --- |
| 1 to 10,000 | 5.1e-8 | 28.8 | 29.4 | 25 |
| 20,001 to 30,000 | 5.0e-8 | 28.7 | 37.3 | 15 |
| 40,001 to 50,000 | 5.6e-8 | 28.6 | 45.8 | 7 |
| 60,001 to 70,000 | 5.8e-8 | 28.9 | 55.6 | 27 |
| 90,001 to 100,000 | 6.1e-8 | 28.5 | 68.5 | 8 |

The error stays at the rounding of fp32, 16 times below the limit of 1e-6: each update retracts the
projector in fp64, so no error carries over. The largest value of a tenth varies between 4.8e-8 and
6.1e-8. Disk use grows only by the commit logs, 112 bytes per step and worker (44.7 MB at the end). The
step time followed the machine's other load. The final digest equals that of `farpipe train`, and
`farpipe verify` finds no violation. The training loss was lowest near step 20,000 (2.03) and ended at
2.12; the single-process trainer computes the same values, and the cause was not isolated.
