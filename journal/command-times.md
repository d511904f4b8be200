# The time of every command

## Problem

Only the training step had been timed regularly. `benchmarks/time_commands.py` runs each command on a small input, on `fenmark`'s size and on ten times that.
The cells are wall seconds / CPU seconds / peak MiB of the largest process, of one run of 3c3e988f, before the changes below. It had 6 cores of a heavily loaded Intel
machine with AVX-512, so the wall times are upper bounds. A peak of 25 MiB is the script's own. Rows for `launch`'s output are left out where they are close to those for `train`'s.
Buckets, live clusters and `tokenizer.json` were not timed here.

### Text: 1, 140 and 1,400 MB

The text is random lines of this repository.

| command | small | usual | tenfold |
| --- | --- | --- | --- |
| prepare, training a tokenizer | 1.9 / 2.0 / 59 | 11.9 / 17.6 / 210 | 36.2 / 81.5 / 256 |
| prepare --tokenizer | 0.2 / 0.3 / 25 | 1.9 / 7.5 / 63 | 15.7 / 61.2 / 79 |

### Models: 0.9M, 20M and 200M parameters

A run has two steps of 4 microbatches, 8 stages and an archive. `launch` has one worker per stage.

| command | small | usual | tenfold |
| --- | --- | --- | --- |
| train | 1.1 / 1.8 / 301 | 6.3 / 16.5 / 1,597 | 34.8 / 155.6 / 7,839 |
| train of the finished run | 0.3 / 0.1 / 59 | 0.9 / 0.7 / 385 | 2.2 / 4.0 / 2,617 |
| train: restore from the archive | 0.5 / 0.2 / 69 | 1.1 / 0.9 / 373 | 6.5 / 6.6 / 2,655 |
| verify of train | 0.0 / 0.0 / 25 | 0.2 / 0.2 / 27 | 0.5 / 0.5 / 25 |
| pin of train | 0.0 / 0.0 / 25 | 0.0 / 0.0 / 25 | 0.0 / 0.0 / 25 |
| evaluate of train | 0.2 / 0.3 / 71 | 0.8 / 2.1 / 394 | 4.6 / 15.1 / 2,482 |
| generate of train | 0.2 / 0.2 / 68 | 0.3 / 0.7 / 473 | 2.5 / 9.1 / 3,006 |
| export of train | 0.2 / 0.1 / 53 | 0.6 / 0.6 / 119 | 4.0 / 5.4 / 524 |
| export of train's archive | 0.3 / 0.1 / 68 | 0.6 / 0.6 / 108 | 5.0 / 5.0 / 498 |
| fork --output of train | 0.5 / 0.1 / 26 | 0.6 / 0.3 / 74 | 3.2 / 1.9 / 376 |
| fork of train | 0.2 / 0.1 / 25 | 0.1 / 0.1 / 29 | 0.3 / 0.2 / 135 |
| train: one step of the fork | 0.9 / 1.1 / 298 | 4.1 / 10.3 / 1,906 | 28.2 / 85.1 / 9,743 |
| train: one step from the export | 0.7 / 0.8 / 304 | 3.0 / 9.4 / 1,575 | 27.0 / 74.6 / 7,699 |
| launch | 2.7 / 3.6 / 115 | 6.8 / 21.7 / 289 | 53.1 / 159.6 / 1,150 |
| launch of the finished run | 0.2 / 0.1 / 27 | 0.6 / 0.4 / 36 | 3.1 / 2.3 / 63 |
| launch: restore from the archive | 6.0 / 2.0 / 49 | 4.8 / 4.1 / 153 | 10.8 / 20.1 / 478 |
| status of launch | 0.2 / 0.0 / 25 | 0.0 / 0.0 / 25 | 0.0 / 0.0 / 25 |
| verify of launch | 0.5 / 0.1 / 41 | 0.5 / 0.5 / 60 | 0.5 / 1.2 / 54 |
| launch: one step of the fork | 6.4 / 4.4 / 121 | 6.2 / 14.5 / 338 | 39.5 / 116.9 / 2,260 |

### Histories: 40, 400 and 4,000 steps of a tiny model

| command | small | usual | tenfold |
| --- | --- | --- | --- |
| train | 1.7 / 1.7 / 68 | 6.7 / 17.6 / 78 | 109.6 / 150.9 / 83 |
| train of the finished run | 0.2 / 0.1 / 25 | 0.1 / 0.1 / 26 | 0.1 / 0.1 / 26 |
| train: restore from the archive | 0.4 / 0.1 / 31 | 0.1 / 0.1 / 30 | 0.2 / 0.2 / 32 |
| verify of train | 0.0 / 0.0 / 25 | 0.0 / 0.0 / 25 | 0.1 / 0.1 / 25 |
| pin of train | 0.0 / 0.0 / 25 | 0.0 / 0.0 / 25 | 0.0 / 0.0 / 25 |
| evaluate of train | 0.1 / 0.1 / 27 | 0.1 / 0.1 / 32 | 0.1 / 0.1 / 36 |
| generate of train | 0.1 / 0.1 / 29 | 0.1 / 0.1 / 27 | 0.1 / 0.1 / 28 |
| export of train | 0.1 / 0.1 / 26 | 0.1 / 0.1 / 27 | 0.1 / 0.1 / 27 |
| export of train's archive | 0.3 / 0.1 / 32 | 0.1 / 0.1 / 32 | 0.1 / 0.1 / 32 |
| fork --output of train | 0.4 / 0.1 / 25 | 0.1 / 0.1 / 25 | 0.1 / 0.1 / 25 |
| fork of train | 0.1 / 0.1 / 25 | 0.0 / 0.0 / 25 | 0.1 / 0.1 / 25 |
| train: one step of the fork | 0.3 / 0.2 / 59 | 0.2 / 0.2 / 68 | 0.2 / 0.2 / 59 |
| launch | 3.0 / 3.1 / 56 | 12.4 / 28.9 / 56 | 126.5 / 262.1 / 62 |
| launch of the finished run | 0.1 / 0.0 / 25 | 0.1 / 0.1 / 25 | 0.1 / 0.1 / 25 |
| launch: restore from the archive | 1.1 / 0.4 / 37 | 0.7 / 0.3 / 37 | 4.5 / 0.5 / 39 |
| status of launch | 0.0 / 0.0 / 25 | 0.0 / 0.0 / 25 | 0.0 / 0.0 / 25 |
| verify of launch | 0.1 / 0.0 / 25 | 0.1 / 0.2 / 25 | 1.0 / 1.6 / 53 |
| launch: one step of the fork | 6.0 / 0.7 / 55 | 5.7 / 0.8 / 53 | 6.3 / 0.9 / 58 |

### Microbatches: 8, 64 and 640, in four steps of a tiny model

| command | small | usual | tenfold |
| --- | --- | --- | --- |
| train, microbatches | 0.4 / 0.3 / 69 | 1.0 / 1.7 / 73 | 5.0 / 16.0 / 76 |
| train, validation_microbatches | 0.4 / 0.4 / 65 | 0.7 / 0.5 / 65 | 1.1 / 1.8 / 66 |
| launch, microbatches | 4.6 / 0.7 / 59 | 2.9 / 2.8 / 134 | 28.3 / 33.4 / 146 |
| launch, validation_microbatches | 4.6 / 0.8 / 56 | 1.4 / 0.9 / 56 | 5.8 / 2.5 / 62 |

### Plans: a narrow model, `fenmark`, and its job on 240 workers

| command | small | usual | tenfold |
| --- | --- | --- | --- |
| plan --predict-only | 10.5 / 37.0 / 481 | 33.9 / 69.3 / 2,546 | 52.9 / 84.9 / 2,563 |
| plan | 17.5 / 45.2 / 476 | 54.9 / 88.1 / 2,532 | 89.6 / 124.5 / 2,551 |
| plan --predict-only at 1.3B |  |  | 131.8 / 327.4 / 32,695 |

## The gaps, worst first

No command's CPU time grows much faster than its input. That includes validation (A7), up to 640 microbatches.

**`plan` at 1.3B** took over two minutes and 32 GiB without any output. It timed one-thread copies of a layer, as many as the memory allowed. On a worker's 32 GiB, too few fit
to keep 8 cores busy, so the profile probably missed the contention between them (S290). It now times each task on a worker's threads, adds up their CPU time, and names each phase on stderr.
These alternating runs had 8 cores of an AMD EPYC with AVX2 and 128 GiB, whose speed varied by half between runs.

| `plan configs/fenmark-1300m.toml --predict-only --lan-mbit-per-second 600 --memory-mib 32000` | before | after |
| --- | --- | --- |
| Wall time, s | 207, 154, 246 | 142, 87, 162 |
| CPU time, s | 561, 438, 596 | 261, 173, 285 |
| Peak memory, GiB | 32.0 | 8.7 |
| Predicted step, s | 49, 53, 77 | 80, 64, 80 |

On the Intel machine, the profile then took 20 s and the simulation 49 s. The simulation is the protocol's own code, and no function has 10% of it: comparing names 9%, iterating over trees 9%,
allocating 17%. It was left as it is. A shared warm-up step was considered for the profile, but would not have measured the contention.

**`evaluate` and `generate`** held every stage's weights and optimizer moments, so that a running job could not delete one meanwhile. For the newest step of a directory they now read one stage at a time, and
load all at once only if one has vanished. With `--step` or an address they still load all, because no other step could replace that one, or a lease would be held throughout.

| peak MiB | 20M, before | after | 200M, before | after |
| --- | --- | --- | --- | --- |
| `evaluate` | 394 | 169 | 2,482 | 751 |
| `generate` | 473 | 247 | 3,006 | 1,492 |

Their CPU time is within the noise. `generate` now decodes the stages one after another, and took 7.2 s instead of 2.5 at 200M, under a higher load.

**Left as they are.**

- A `launch` of a few tiny steps idles for 4 to 5 s after its last commit. That matches the workers' bounded linger of 5 s, which lets a neighbour fetch the final step.
- `train` loads all states even if the run is finished.
- Training a tokenizer adds 10 to 20 s.

## The main job against earlier versions and PyTorch

`farpipe launch configs/fenmark.toml --set training.steps=9 --set training.validation_microbatches=1` ran on an idle 32-core AMD EPYC with AVX2, on the corpus of `--min-tokens 1e7`, and was timed over
steps 3 to 8. Each build has its own defaults, and each run had the nine digests of its build's `train`. PyTorch 2.10 ran `pytorch:by-speed:overlapped-2` for two timed steps, in fp32,
because that processor has no bf16 instructions. The systems alternated.

| system | tokens/s | speed-up of the median; of the worst pair |
| --- | --- | --- |
| 3c3e988f | 13,650, 12,846, 14,048 | |
| efa8901, the first working version | 3,674, 3,607, 3,728 | 3.7x; 3.6x |
| PyTorch | 2,314, 2,359, 2,338 | 5.8x; 5.4x |

Release 0.3.1 alternated with the final code on another machine of that kind, so the two tables cannot be compared with each other. 14c1d058 has the digests of 3c3e988f.

| system | tokens/s | speed-up of the median; of the worst pair |
| --- | --- | --- |
| 14c1d058 | 16,849, 16,422, 17,955 | |
| Release 0.3.1 | 9,957, 9,823, 9,871 | 1.71x; 1.67x |
