# Measurements before release 0.4.0

These sections were in the manual while 0.4.0 was developed. "This release" is the code of that time. [Benchmarks](../docs/benchmarks.md) has the final figures.

## Goodput

Goodput is the rate of committed work. Each worker has a one-core AMD EPYC machine, and their speeds differ by up to a
factor of 2. The links are `fenmark`'s, with 4 ms of jitter, 0.1% loss and an MTU of 1,500. The releases alternate.

```sh
benchmarks/compare_builds.py configs/fenmark.toml --site east=... --site central=... --site west=... \
  --start-time UNIX_SECONDS --output results --run 'new build/farpipe' --run 'old old/farpipe'   # on every host
benchmarks/report_steps.py results
```

| Zen 5 machines, timed from step 6 | seconds per step, one figure per run | release 0.3.1 | speed-up of the median |
| --- | --- | --- | --- |
| `fenmark`, 24 machines | 4.7, 4.7, 4.9 | 5.6, 5.9, 6.1 | 1.25x |
| The same job on 192 machines (`--copies 8`) | 3.1, 3.0, 3.5 | 3.9, 4.2, 3.7 | 1.25x |

On 192 machines, the steps settle at 2.6 s after about 15 steps. `benchmarks/report_time_use.py results` shows [where the time goes](where-the-time-goes.md).

The next figures are from 24 Zen 4 machines, before sites could share a stage:

| `fenmark` | seconds per step, one figure per run | release 0.3.1 |
| --- | --- | --- |
| No fault | 8.2, 8.5 | 10.7 |
| One of a stage's two replicas dead (`--fault`) | 8.6 | 11.9 |
| That replica at 30% speed | 8.7 | |

The other layouts were last measured with release 0.3.0:

| layout | seconds per step, one figure per run |
| --- | --- |
| Every stage in every site, 24 machines (`--spread 24`) | 8.3, 8.2 |
| The same on 96 machines | 9.2, 9.4, 9.4 |
| The same on 400 machines | 9.7, 10.8, 10.3 |

`--spread` uses two microbatches per machine, so 400 machines have 77 to 85% of the goodput per machine of 24. Their first
commit takes up to 58 s, and the second run had `runtime.rebalance_delay_ms = 0`.
Killing a tenth of them, adding a tenth and cutting off a site each left a gap of under 3 steps.

With 64 microbatches on 500 Zen 4 machines (`--spread 500 --stages ...`), one run committed first after 71 s, and then every 4.8 s, with `train`'s digests. 192 of those machines took 5.5 s.
Killing a tenth and adding a tenth left gaps of under two steps. After the loss of a site, it committed nothing in the remaining 40 s.

On one 32-core machine, `benchmarks/many_workers.py --workers 1000 --microbatches 64 --output DIR --set runtime.peer_timeout_ms=15000` starts 1,000 workers of a tiny model, and takes them
through the same three faults with `train`'s digests. Until the first commit, a worker uses 1.5 s of CPU time, and a `--join` address 11 s.

## Losing a site

The measured figures are from those 24 Zen 4 machines, where `--fault` killed all workers of one site, once for each site.
The others come from `simulate --site-loss-costs fenmark` and `fenmark-1300m`, with estimated task times. Ranges are over the three sites.

| | `fenmark`, measured | simulated | 1.3B, simulated |
| --- | --- | --- | --- |
| Cost of the standbys without a fault | Within the noise | 2 to 3% | 1% |
| From the loss of a site to the next commit, in steps' time | 2.2 to 3.1 | 1.9 to 2.2 | 2.6 to 5.1 |
| Goodput without that site | 68 to 70% | 67 to 75% | 53 to 59% |
| Goodput once it has returned and caught up | | 100% | 100% |

The [real 1.3B job](#the-13b-job) lost its central site before its first commit, in one run. It committed 110 s or about two steps' time later, and the next step took 73 s.

## Against PyTorch

This runs PyTorch's pipelining on the same workers and link rates, on one 32-core machine with AVX2. That processor has no bf16
instructions, so PyTorch computes in fp32. It needs `make peer`. The systems alternate, and the cells are tokens/s. `launch` is timed over
steps 3 to 8, and PyTorch over one step.

```sh
build/farpipe launch configs/fenmark.toml --output DIR --set training.steps=9
sudo build-peer/bin/python benchmarks/compare_pytorch.py configs/fenmark.toml --pytorch-steps 1 --systems pytorch:by-speed:overlapped-2
```

| system | three runs | this release's speed-up |
| --- | --- | --- |
| `farpipe launch` | 15,270, 16,153, 16,745 | |
| Release 0.3.1 | 8,698, 9,956, 10,313 | 1.6x |
| PyTorch | 2,771, 2,774, 2,876 | 5.8x |

On `fenmark-linkbound`, release 0.3.0 had 10,963, 11,396 and 10,694 tokens/s with 32x compression between sites, and PyTorch 1,045
(`--systems farpipe:32@2,5 pytorch:one-site:overlapped-1`).

## Sampled backward pass

Each row compares `training.backward = "sampled"` with `"exact"`, on the same seed and data. All use Muon in int8 and sequences of 2,048 tokens. The last
column is the sampled run's share of the exact run's CPU time, on a loaded Zen 5 machine. Seeds differ by more than the two passes do.

```sh
benchmarks/loss_study.py run half_seed1_exact half_seed1_sampled   # 40 and 30 minutes on one core
```

| model, rate | ratio | tokens per step | steps | exact loss | change | CPU time |
| --- | --- | --- | --- | --- | --- | --- |
| Width 256, 0.02, three seeds | 8 | 32,768 | 400 | 2.441, 2.515, 2.523 | +0.8, -0.4, -0.5% | 0.75 to 0.78 |
| The same at 0.16, one seed | 8 | 32,768 | 400 | 3.328 | +0.5% | 0.77 |
| Width 256, 4 stages, a standard model, 0.02 | 8 | 32,768 | 400 | 2.817 | +0.2% | 0.81 |
| Width 256, 4 stages, a vocabulary of 32,000, 0.02 | 1 | 16,384 | 400 | 3.949 | -0.3% | 0.57 |
| Width 128, 4 stages, 0.02 | 8 | 8,192 | 10,000 | 2.056 | 0.0% | 0.75 |
| SmolLM2-135M from its trained weights, the default rate | 1 | 8,192 | 100 | 2.234 | 0.0% | 0.81 |

Both runs of a row have `optimizer.newton_schulz_version = 1`. With version 2 as well, as by default, the first row has +0.1, -0.4 and -0.4%, and the second **+2.0%**,
at eight times the default rate. Over the 10,000 steps, the largest `attention_score` is 20 with sampling and 19 without, against a limit of 256.
In the sampled run's CPU time, a shorter exact run reaches only 2.87 with the first seed, 3.46 at the high rate, and 2.242 with SmolLM2.
No model wider than 1,024 has been measured.

## Links

Two machines saturate a link in both directions. It has 24 ms of jitter, 0.3% loss, 1% reordering and an MTU of 1,500, and
its rate is not configured. The cells are payload Mbit/s in three runs.

```sh
benchmarks/link_throughput.py --stage 0 --hosts HOST0 HOST1 --mbit 50 --seconds 12 --repeats 3   # --stage 1 on HOST1
```

| link | one plain BBR connection | farpipe's first step | later steps |
| --- | --- | --- | --- |
| 200 Mbit/s, 90 ms | 90 | 84 to 100 | 111 to 120 |
| 50 Mbit/s, 120 ms | 38 | 29 to 32 | 33 to 40 |
| 3 Mbit/s, 150 ms | 2.5 | 2.0 to 2.1 | 1.8 to 2.3 |

## Kernels

This times one microbatch of a middle stage of `fenmark`, including the codec. The builds take turns on a one-core Zen 5
machine. Release 0.2.0 is built with the current `microbatch_benchmark.cc`, and runs without the last setting.

```sh
benchmarks/compare_tasks.py --build old/microbatch_benchmark --build build/benchmarks/stage/microbatch_benchmark \
  configs/fenmark.toml 1 data.validation=[] training.steps=3 training.microbatches=4 \
  model.layers_per_stage=[0,1,0] compression.projector_row_interval=8
```

| microbatch | release 0.2.0, ms | speed-up |
| --- | --- | --- |
| int8, 12 runs on four machines | 118 to 182 | 1.16 to 1.24x |
| int8 with AVX2 only, one run | 420 | 1.31x |
| bf16, one run | 210 | 1.06x |
| AdamW's defaults, one run | 248 | 1.00x |

## The 1.3B job

`configs/fenmark-1300m.toml` runs on 24 Zen 4 machines with 8 cores and 32 GiB, with the links of [Goodput](#goodput) and a corpus with a vocabulary
of 32,000. Each column is one run on the same machines, timed from step 2. The cores' measured int8 peak allows 19 s per step.

```sh
farpipe worker configs/fenmark-1300m.toml --set training.steps=10 --name NAME --stage STAGE --threads THREADS ...   # on every host
```

| | this release | release 0.3.1 |
| --- | --- | --- |
| Seconds per step, without validation and saving | 51 (46 to 62) | 93 (88 to 100) |
| Share of the int8 peak, counting the exact backward pass's operations | 37% | 21% |
| Seconds per step with one of a stage's two replicas dead | 52 (46 to 59) | |
| Forward passes per step, of which 512 are needed | 570 | 930 |
| Peak memory per worker, GiB | 9.8 to 24.6 | 4.9 to 7.0 |
| Steps between commits | 10 | 25 |

These runs have `optimizer.clip_group_parameters = 0`. One run with the default took 52 s (45 to 59) on similar machines, for which `plan` predicted 33.
On Zen 5 machines, one run each took 29 s (26 to 36) with the defaults and 55 s (53 to 57) with release 0.3.1.
In another run, the seven workers with 4 threads had 16 GiB, and used at most 13.1. A step then took 54 s.
The [journal](separate-machines-0.4.md) divides the step.

## The planner

`benchmarks/validate_plan.py` compares `plan` with recorded runs, and gives it each machine's measured speed. These machines send through a tunnel.

```sh
farpipe plan configs/fenmark.toml --predict-only --json > profile.json
benchmarks/validate_plan.py fenmark --results results --profile profile.json --network-cpu-ms-per-megabyte 30 --link-factor 0.85
benchmarks/validate_plan.py 303 309 310 325 326 --steps 10    # the last row
```

| layout | runs | error of the predicted step |
| --- | --- | --- |
| `fenmark`, 24 machines | 7 | -8 to +2% |
| `fenmark-linkbound` | 1 | -6% |
| Every stage in every site, 24 machines | 5 | -3 to 0% |
| Five uneven layouts of 12 to 24 machines | 5 | -6 to +7% |
| Every stage in every site, 96 machines, steps 3 to 5 | 4 | -28 to -10% |
| The same from step 6 | 1 | +7% |
| Uneven stages on 96 machines, from step 6 | 1 | +18% |
| Random clusters under `launch`, with `plan`'s own profile | 5 | -13 to +3% |

The model was developed on these runs, except for the two that start at step 6.
