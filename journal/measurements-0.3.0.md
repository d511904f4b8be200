# Measurements of version 0.3.0

These are the figures of commit 2976a41, with every run and its caveats. [Benchmarks](../docs/benchmarks.md) has the
current figures. "This release" and "now" mean that commit. All machines are virtual, on shared hosts, so differences under
10% mean little.

## Goodput

Start this on every host, then pass the collected files to the report, which splits each step into fill, passes, waiting, drain, sums and update:

    benchmarks/compare_builds.py configs/fenmark.toml --site east=... --site central=... --site west=... \
        --start-time UNIX_SECONDS --output results --run 'new build/farpipe' --run 'old old/farpipe'
    benchmarks/report_steps.py results

Each worker has a one-core AMD EPYC machine; their speeds differ by up to a factor of 2. The links are `fenmark`'s, with 4 ms of jitter, 0.1% loss and an MTU of 1,500.
Cells are seconds per step from step 3, one per run, and the releases alternate. An earlier release completes only one to three such steps in a run.

| layout | this release | 0.2.0 | 0.1.0 | speed against 0.2.0, by medians |
| --- | --- | --- | --- | --- |
| `fenmark`, 24 machines | 8.3, 8.7, 7.9 | 15.3, 13.4, 12.5 | | 1.6x |
| The same on other machines | 8.7, 8.8, 8.3 | 14.8, 15.2, 14.0 | 13.3, 15.7, 11.8 | 1.7x |
| Every stage in every site (`--spread 24`) | 8.6, 7.3, 7.7 | 12.5, 12.4, 14.0 | 10.9 | 1.6x |
| The same on other machines | 7.7, 7.7 | 15.7 | 10.7 | 2.0x |
| Every stage in every site, 96 machines | 13.1, 10.4, 10.8 | 13.5, 14.0 | 14.9, 15.4 | 1.3x |
| `fenmark-linkbound`, from step 2, not alternating | 17.4 | 18.2, 18.4 | 19.0 | |

With `--spread`, 0.1.0 ran before the others. The digests of step 2 equal those of `farpipe train`; `fenmark-linkbound`'s were not compared. This release has not run on more than 96 machines.

| overhead | `fenmark` | every stage in every site, 24 machines | 96 machines |
| --- | --- | --- | --- |
| The event loop's share of the CPU time | 8% | 8% | 16 to 18% |
| Repeated forward passes, audits included | 7 to 8% | 7% | 15 to 18% |
| Updates per step | 27 to 30 | 24 | 122 to 134 |

In one run each (`--fault`), `fenmark` kept 97% of its goodput with a leader at 30% speed, 96% with a dead worker, and 82% with a straggler that moves every 10 s.
On 96 machines, `runtime.rebalance_delay_ms = 0` avoids the further updates, and was about 13% faster in one comparison.

On one 32-core Zen 3 machine (AVX2), over steps 3 to 6 of three alternating runs on tokens made from C headers:

    farpipe launch configs/fenmark.toml --output runs/main --set training.steps=6

| release | tokens/s | step limit of the busiest site / step |
| --- | --- | --- |
| This one | 8,649, 9,334, 8,550 | 72 to 75% |
| 0.2.0 | 7,231, 6,547, 6,391 | 71 to 77% |

For the other configurations, and against PyTorch:

    benchmarks/run_benchmark.py fenmark fenmark-linkbound fenmark-spread    # on one machine with 24 or more cores
    sudo build-peer/bin/python benchmarks/compare_pytorch.py configs/fenmark.toml --steps 8 --systems farpipe pytorch:by-speed:overlapped-2

The second command runs PyTorch's pipelining on the same workers and links, and needs `make peer`. Release 0.1.0 had
[2.4 to 2.7 times](measurements-0.1.0.md#against-pytorch) its goodput on `fenmark`; this release has not been compared with it.

## Links

    benchmarks/link_throughput.py --stage 0 --hosts HOST0 HOST1 --mbit 50    # and --stage 1 on the other machine

Two Zen 5 machines at an MTU of 1,500 run two workers each, with almost no computation and both directions saturated. The links have 25 ms of
jitter, 0.3% loss and 1% reordering, and their rates are not configured. Cells are payload Mbit/s over two runs with `--seconds 12`. The first step includes the workers' start.

| link | one plain BBR connection | first step | later steps |
| --- | --- | --- | --- |
| 200 Mbit/s, 90 ms | 41 to 96 | 53 to 69 | 69 to 91 |
| 50 Mbit/s, 120 ms | 32 to 39 | 26 to 28 | 37 to 40 |
| 3 Mbit/s, 150 ms | 2.5 to 2.6 | 1.3 to 1.7 | 1.9 to 2.3 |

No session timed out.

## 1.3B shapes

`configs/1300m.toml` has 1.36B parameters in 8 stages. This is one run of it in int8, with `--set training.microbatches=4 --set training.steps=99`
and one `farpipe worker --stage N` on each of eight virtual machines of one site (AMD EPYC with AVX-512 VNNI, 4 GiB per core). A step of 8,192 tokens
takes 22.6 s, which is 363 tokens/s. So few microbatches leave half of the cores idle, and the speed of such machines varies.

| per worker | stage 0 | stages 1 to 6 | stage 7 |
| --- | --- | --- | --- |
| Cores | 5 | 5 | 6 |
| State, GiB | 1.90 | 1.36 | 2.07 |
| Peak memory, GiB | 10.4 | 8.7 to 8.9 | 12.4 |
| Memory bound, GiB | 24.9 | 19.8 | 27.7 |
| Disk writes with other stages' copies, MB per step at the default commit interval of 25 | 82 | 58 to 198 | 147 |

Through two power losses of all machines, a full disk and a fork, its 27 commit digests equal those of a run without faults on four machines with
several stages each. The [journal](large-model.md#int8-power-losses-and-a-fork) has both runs.

## Precision

A microbatch of a middle stage of `fenmark` in int8, codec included, on one thread. Release 0.2.0 runs without the last setting, which is the whole job's default.

    build/benchmarks/stage/microbatch_benchmark configs/fenmark.toml data.validation=[] training.steps=2 training.microbatches=4 \
      model.layers_per_stage=[0,1,0] compression.projector_row_interval=8

| machine | release 0.2.0 | now | speed |
| --- | --- | --- | --- |
| 32-core Zen 3 virtual machine (AVX2), three alternating runs | 400 to 405 ms | 295 to 298 ms | 1.35x |
| One-core Zen 5 virtual machines, six runs that [alternate task by task](microbatch-passes.md#result) | 109 to 145 ms | 101 to 132 ms | 1.08 to 1.09x |

On the Zen 3 machine, a stage with one layer of the 1.3B model and 16 microbatches reaches 78, 82 and 89% of the total speed of 24 one-thread runs on 24 threads, sum and update included:

    benchmarks/thread_scaling.py large --threads 24 --steps 2 --repeats 3

Precision has the loss.

## Architecture features, evaluate, generate and export

    benchmarks/model_features.py --set training.precision=bf16

A single run on an idle 32-core AMD EPYC virtual machine that is about five times slower per core than Zen 5.

| feature, with fenmark's shapes on one thread | time of a step, against none |
| --- | --- |
| 2 key-value heads of 8 | 0.90 |
| QK-norm | 1.01 |
| Attention biases | 1.01 |
| z-loss | 1.00 |
| Document mask, documents of 256 tokens on average | 0.75 |

| command, with 30 layers, 177M parameters and 4 threads | time |
| --- | --- |
| `generate`, to the first token after a short prompt, or one of 9,000 characters | 1.3 s, 4.6 s |
| `generate`, each further token | 9 ms, 20 ms |
| `evaluate`, 16,384 tokens in sequences of 4,096 | 29 s |
| `export` | 0.9 s |

## Preparing data

    build-peer/bin/python benchmarks/prepare_speed.py linux.jsonl TOKENIZER --threads 32

The input is the first 1.0 GB of Linux 6.1's source, a file per JSON line, and both vocabularies have
32,000 tokens. The library's time covers only its calls on documents in memory; that of `prepare`
includes parsing, writing and syncing. Three runs on 32 cores of an AMD EPYC without AVX-512:

| tokenizer | library alone | `prepare` |
| --- | --- | --- |
| SentencePiece byte-pair model | 61 to 74 s | 10.1 to 10.6 s |
| Byte-level `tokenizer.json` | 41 to 46 s | 25.4 to 26.5 s |

`prepare` caches the words of a lossless SentencePiece byte-pair model, and spreads long documents over
the threads. With other tokenizers and documents of even size, expect the library's speed or slightly less.

## Disk writes

    /usr/bin/time -f %O farpipe train benchmarks/large_model/two_stages.toml --output runs/writes --set training.steps=25 \
        --set training.microbatches=1 --set training.sequence_length=64 --set training.validation_microbatches=0

The two largest stages of the 1.3B model write 0.177 GB per step with the default commit interval of 25, and 4.43 GB with
`checkpoint.commit_every = 1` (measured over 2 steps). Neither figure depends on the hardware.

## Loss of compression

Each gap is the validation loss on held-out documents against uncompressed bf16 training with the same seed and data.
Compressed runs have the default method and precision: int8 with Muon, and bf16 with AdamW. The model has 8 stages of one layer and
`fenmark`'s proportions. A row is one seed unless it says otherwise.

| optimizer, rate | width, vocabulary | tokens per step | steps | compression | uncompressed | compressed | gap |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Muon, 0.04 | 512, 4,096 (`fenmark`) | 131,072 | 400 | 8x | 1.7709 | 1.7933 | +1.3% |
| | | | | 32x at boundaries 2 and 5, none elsewhere | 1.7709 | 1.8033 | +1.8% |
| Muon, 0.02 | 512, 4,096 | 16,384 | 1,500 | 8x | 1.8221 | 1.8307 | +0.5% |
| | 128, 4,096 | 16,384 | 10,000 | 8x | 1.9058 | 1.9040 | -0.1% |
| Muon, 0.04 | 256, 32,768 | 131,072 | 300 | 8x | 2.4948 | 2.5377 | +1.7% |
| | 256, 131,072 | 131,072 | 300 | 8x | 2.6140 | 2.6684 | +2.1% |
| | 128, 32,768 | 131,072 | 300 | 8x | 2.8335 | 2.9335 | **+3.5%** |
| AdamW, 0.002 | 512, 4,096 (`fenmark`) | 131,072 | 400 | 8x | 2.1704 | 2.2893 | **+5.5%** |
| | | | 800 | 8x | 1.7846 | 1.8111 | +1.5% |
| AdamW, 0.006; mean of three seeds | 128, 4,096 | 16,384 | 2,400 | 8x | 2.2559 | 2.3337 | **+3.5%** |
| | | | 4,800 | 8x | 2.1087 | 2.1782 | **+3.3%** |

models.md has the figures for a pretrained model.

**These cases can exceed 3%.** A run whose estimate is above 3%, or whose settings were not measured, prints a notice at its start.

- A standard model from scratch at width 128. With AdamW, `standard_model = false` brings the 2,400-step row to +0.1%. It does not suit
  width 512, where it falls far behind in the steep phase.
- A standard model with few tokens per step, because its versions then take more of the bytes: 6% at `fenmark`'s batch, and 29% at an eighth of it.
  Use at least 64 tokens per step for each unit of width.
- Higher ratios, as measured with earlier releases: 32x at all seven boundaries costs about 3.3%, 64x at two 3.2%, and a standard model at 16x at two 4.6%.
- AdamW from scratch for fewer than 800 steps. Compression delays the phase in which the loss falls steeply, and such a run ends before it has caught up.

The baselines have 12-bit gradient sums. At width 128, AdamW's rate is the best of 0.004, 0.006 and 0.009 uncompressed, and of the first two compressed. On `fenmark`,
0.002 beats 0.001, and Muon's 0.04 is the best uncompressed. The other rows were run at one rate. The row at width 128 with a vocabulary of 32,768 used a prototype of the int8 attention.
`benchmarks/loss_results.jsonl` holds settings and validation curves, except for that row and Muon's two long runs. A rebuilt corpus gives slightly different absolute losses.

    scripts/build_corpus.py
    scripts/build_corpus.py --vocab-size 32768 --output data/corpus32k
    benchmarks/loss_study.py run full_muon full_muon_8x  # Up to 80 minutes each on 8 Zen 5 cores.
    benchmarks/loss_study.py run vocabulary_32k vocabulary_32k_8x
    benchmarks/loss_study.py table

`farpipe plan` prints the estimate, and `--max-loss-gap 2` proposes ratios within it.

## Loss from trained weights

At 8x, a small step spends so much of its bytes on the codec's own synchronization that the loss misses the 3% limit, and the run says so
when it starts. Keep the default of 131,072 tokens per step, or compress fewer boundaries. SmolLM2-135M in 8 stages starts at a validation loss of
2.381 on the Linux documentation. Each figure is one run at the default rates and precision, against uncompressed bf16:

| tokens per step | bits per activation | steps | Muon | AdamW |
| --- | --- | --- | --- | --- |
| 8,192 | 0.68 | 100 | 2.497, +7.7% | 2.495, +8.2% |
| 16,384 | 1.25 | 200 | 2.359, +3.04% | 2.345, +3.02% |
| 8,192, with `rank = 576` and `bits = 1.75` | 1.75 | 200 | 2.326, +1.1% | 2.313, +1.0% |

The last row stands for the default batch, which has 1.79 bits and was not run.

## Loss of int8

Compression has the losses of whole runs at the defaults. This is the cost of int8 alone: the validation loss against bf16, both uncompressed,
with Muon and the same seed and data, from `farpipe train` with `compression.ratio = 1`.

| run | tokens per step | steps | int8 against bf16 |
| --- | --- | --- | --- |
| `fenmark` with hidden size 128 | 16,384 | 10,000 | -0.1% |
| `fenmark` | 16,384 | 1,500 | +0.1% |
| SmolLM2-135M, evaluated on 8,192 tokens, against transformers in fp32 | | | +0.28%; bf16 has +0.02% |

Each is one seed. With AdamW, int8 has no long run, and short ones were between -1.1 and +0.5%, so `"bf16"` is the default there.
[The journal](int8-attention.md) has the runs. For a much longer or larger run, compare a short fork with `training.precision = "bf16"`.

## Loss after a fork that changes the ratio

Doubling the ratio or lowering it keeps a subspace model's loss within 1%. Beyond that, a fork approaches the loss
that the new ratio has from the start. The table compares the training loss with the parent's on the same batch,
for a 4-stage model of hidden size 128 and 16,384 tokens per step, forked at step 100:

| parent | `compression.ratio` | first step | after 30 steps |
| --- | --- | --- | --- |
| subspace | 8 to 4, or to 1 | -0.01% | -0.01% |
| subspace | 8 to 16 | +0.25% | +0.26% |
| standard model | 8 to 4 | -0.40% | -0.47% |
| standard model | 8 to 10 | +0.31% | +0.37% |
| uncompressed | 1 to 8 | +2.84% | +0.61% |

## Error and CPU time of the quantizers

`cmake --build build --target codec_benchmark && build/benchmarks/codec/codec_benchmark` compares the
quantizers' errors and times at `fenmark`'s shapes and equal bytes. On its synthetic data, the vector quantizers have
several times the error of `transform`.

At 8x, a boundary of `fenmark` takes 11 ms per microbatch on one Zen 5 core in bf16. A standard model codes every axis, which makes a
step 13 to 25% longer than with the subspace method; error diffusion adds about 1%.

## Drift and creep

`benchmarks/drift.py --output DIR` trains a tiny model (width 32, rank 16, RVQ, constant learning rate)
for 100,000 steps on four worker processes, and kills one in each tenth of the run. It computes
`max|A^T A - I|` in fp64 from the checkpoint files. The error stays between 4.8e-8 and 6.1e-8, the rounding
of fp32. A worker's memory stays at 29 MB, and disk use grows only by the commit logs, 112 bytes per step and worker.

`optimizer.weight_decay` applies to the norms' gains too. Exempt gains grow to undo the decay of the matrices, and
the loss then creeps up. Mean training loss of that job:

| steps | 30,001 to 40,000 | 60,001 to 70,000 | 90,001 to 100,000 |
| --- | --- | --- | --- |
| The default | 1.952 | 1.946 | 1.942 |
| `optimizer.decay_gains = false` | 2.001 | 2.014 | 2.030 |

Every run also watches for creep, and reports it in the log and in the status. It compares means over windows of 50 steps or more,
which grow with the run. The training loss counts as creeping when the last two windows, or the last quarter of the run, exceed the best by 1% and by four
standard errors. A boundary's `_error` metrics count when they double within the second half of the run.

## The link proxy

`build/benchmarks/link_proxy/link_proxy_benchmark` on one core of a Zen 5 virtual machine, with a 90 ms round
trip:

| Mbit/s | bulk connections | measured Mbit/s | slowest / fastest connection | round trip of one byte beside them, ms | proxy CPU |
| --- | --- | --- | --- | --- | --- |
| 3 | 8 | 3.00 | 0.99 | 114 | 7% |
| 12.5 | 1 | 12.48 | 1.00 | 91 | 13% |
| 12.5 | 64 | 12.50 | 0.98 | 155 | 13% |
| 200 | 1 | 199.99 | 1.00 | 92 | 11% |
| 200 | 64 | 200.05 | 0.98 | 155 | 14% |
| 2000 | 8 | 1999.95 | 1.00 | 93 | 51% |

## Accuracy of the planner

`planner_test` runs the real protocol under the simulator, with the task times that the prediction gets. That leaves only the error of the schedule.
On its 8 random uneven clusters the error is -22% to +8%. On its clusters of 36 and 72 workers it is -4% to +11%. The latency of commits is left out, so a step of half a second across sites is predicted 30 to 40% too short.
Those clusters were used while the model was written, and it has not been checked against real runs.

```sh
FARPIPE_PLANNER_SEEDS="1000 1100" build/tests/planner/planner_test --gtest_filter='Seeds*'   # other clusters
benchmarks/validate_plan.py fenmark 201 202 --steps 9                                        # against `launch`
```

### Limits

- Profile on an idle machine: a compute-bound prediction is only as steady as the cores' speed.
- `plan` takes `speed` literally. A worker that `launch` or `throttle` limits to s delivers about s / (1 + 0.18 (1 - s)): 0.27 for 0.3.
- A stage in several sites behind a nearly full link is the least certain case, because the step depends on which site keeps the work.
- n threads count as n times the speed ([measured](measurements-0.1.0.md#threads): 3.5 for 4).

## The 1.3B job: a prediction

The rows for `fenmark-spread.toml` came from an earlier planner; that of this commit gives 81, 65, 63 and 62 s.
Nothing in this section was measured, and farpipe has no GPU kernels. The job has 24 layers of width
2048 in 8 stages, 64 microbatches of 2,048 tokens, and the 24 machines and 200 Mbit/s links of
`fenmark`. A machine of speed 1 is assumed to sustain 150 TFLOP/s, with a 10 Gbit/s network inside its
site and a disk that writes 2 GB/s.

```sh
farpipe plan configs/fenmark.toml --predict-only --teraflops 150 --disk-megabytes-per-second 2000 \
  --set model.vocab_size=32000 --set model.hidden_size=2048 --set model.intermediate_size=5504 \
  --set model.num_attention_heads=16 --set 'model.layers_per_stage=[3,3,3,3,3,3,3,3]' \
  --set training.steps=100000 --set runtime.activation_memory_mib=32768 --set compression.ratio=8
```

| placement | ratio | step, s | days for 100,000 steps | bottleneck | after the loss of a site |
| --- | --- | --- | --- | --- | --- |
| stages inside sites (`fenmark.toml`) | 1 | 23.1 | 26.8 | link, 21.5 s | stalls; recovers on empty machines within 44 min |
| | 8 | 3.7 | 4.3 | link, 2.5 s | stalls; 14 min |
| | 16 | 1.8 | 2.1 | link, 1.3 s | stalls; 13 min |
| | 32 | 1.0 | 1.2 | link, 0.6 s | stalls; 12 min |
| spread (`fenmark-spread.toml`) | 1 | 107 | 124 | link, 107 s | continues at 82 to 114 s |
| | 8 | 75 | 87 | link, 75 s | continues at 76 to 91 s |
| | 16 | 72 | 84 | link, 72 s | continues at 73 to 90 s |
| | 32 | 70 | 82 | link, 70 s | continues at 71 to 90 s |

- At this size a stage's replicas belong in one site. Spread over sites, gradient sums fill the links, and a ratio above 8 barely matters.
- With the default `checkpoint.commit_every`, a machine writes about 3 TB a day at 8x and 9 TB at 32x.

## The benchmark corpus

`scripts/build_corpus.py` downloads Debian packages without installing them, removes duplicate files
and runs `prepare` with a vocabulary of 4,096. The counts are for Debian 12's packages.

| options | text | training tokens |
| --- | --- | --- |
| none; writes `data/corpus`, which `configs/` use | The GCIDE dictionary in runs of 32 entries, the Linux and Python documentation, and Linux C source | 59.4M |
| `--min-tokens 205e6 --output DIR` | The same with more C source | 238.2M |
| `--corpus prose --min-tokens 25e6 --output DIR` | The same without C source | 25.2M |
| `--corpus manpages --min-tokens 20e6 --output DIR` | Manual pages in 13 languages other than English | 20.2M |
