# Moving layers between stages in a fork

## Problem

A run could follow other machines only through an export, which loses the moments, the step and the data position.
Workers assume that a stage's origin is one checkpoint, whose digest the origin's commit names. A moved stage needs parts of several.

| option | verdict |
| --- | --- |
| Workers fetch and hold their neighbours' origins | The only one that works in a live cluster. It changes catch-up, mirrors, replay and the memory budget, and was not built |
| `fork` computes the first step, and workers start after it | Needs the memory and time of `train`, and mirrors would count an origin from which no worker can start |
| Rewrite the origin's states and its commit in the copy | One run would have two digests for one step, and a shared archive two manifests under one name |
| **The same, as the only step of a run of its own** | Chosen |

That run is a fork at the step before the origin, and differs from the origin's run only in `model.layers_per_stage`. The requested fork is an ordinary
fork of it. So every state matches the definition of the run that the history assigns it to, and rollbacks, `verify` and exports need no special case.
Its one step cannot be recomputed, and an attempt is an error. The number of stages stays, because every commit of a log has as many digests.

A boundary keeps its codec, whose axes and token means belong to the old layer at first.

## Checks

SmolLM2-135M at 8x, with 12,288 tokens per step, moved from `[8, 8, 7, 7]` to `[3, 12, 4, 11]` at step 8. The next loss was 2.0655 against 2.0633, and the validation loss
at step 16 was 2.6607 against 2.6586. So the codecs are not reset. The fork took 12 s and 1.4 GiB.

Uncompressed, the first update after a move differs from the unbroken run's by less than 10% of its norm, with Muon and with delayed AdamW.
Moving the layers and moving them back gives the source's losses exactly, with compression.
