# Why the drift run's loss crept up

## Problem

In `benchmarks/drift.toml` (constant rate, `weight_decay = 0.1`) the training loss was lowest near step 20,000 and then
rose, with and without compression, but not without weight decay. Embeddings, anchors and gains were exempt from the decay,
and had grown from an RMS of 1 to between 3 and 12.

## Experiment

The guess was the embeddings: they have five times the rate, and would outgrow the decayed layers. That was wrong.
Mean training loss per 10,000 steps, one seed, `farpipe train`:

| also decayed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Nothing, as released | 2.101 | 2.016 | 2.008 | 2.001 | 2.002 | 2.004 | 2.014 | 2.017 | 2.034 | 2.030 |
| **Gains** | 2.081 | 1.975 | 1.960 | 1.952 | 1.951 | 1.947 | 1.946 | 1.942 | 1.950 | 1.942 |
| Nothing, but the gains are frozen | 2.089 | 1.976 | 1.961 | 1.950 | 1.947 | 1.940 | 1.942 | 1.936 | 1.947 | 1.939 |
| Embeddings and anchors | 2.242 | 2.181 | 2.176 | 2.172 | failed | | | | | |
| Both | 2.218 | 2.153 | 2.149 | 2.147 | failed | | | | | |
| Gains, and embeddings at a fifth of the decay | 2.133 | 2.056 | 2.050 | 2.045 | failed | | | | | |
| Gains, and embeddings at a twentieth | 2.095 | 2.000 | 1.994 | 1.990 | 1.991 | 1.986 | 1.990 | 1.987 | 1.996 | 1.986 |
| No weight decay at all | 2.016 | 1.826 | 1.779 | 1.748 | 1.734 | 1.721 | 1.718 | 1.706 | 1.709 | 1.698 |

Freezing the gains and decaying them remove the creep equally, so the gains are the cause. The likely mechanism: a gain multiplies
the matrix after it, so it grows to undo that matrix's decay, and the size of each update to their product grows with it.

Decaying the embeddings is worse at every step, and three such runs stopped at step 49,520 with an overflowing anchor gradient,
probably at a rare token whose rows had decayed to nothing before a norm.

## Decision

`optimizer.decay_gains` is true for new runs. It changes nothing at the default `weight_decay` of 0, which is also far better on this job.

## Detection

A step's loss has a deviation of 0.46, and the rise is 0.03. `CreepDetector` keeps 16 to 32 windows and doubles their length, so it needs no setting and constant memory.
The rules were replayed on the losses of the first two runs above, and on 100 or 200 flat series of Gaussian noise:

| rule | first report without gain decay | with it | flat series with a report |
| --- | --- | --- | --- |
| The last two windows exceed the best by 1% plus four standard errors (the first version) | never | never | |
| By 1% and by four standard errors | never | never | 0% |
| By 1% and by three | step 86,400, for one window | never | 10% |
| **Four, for the last two windows or for the last quarter of the run** | step 86,400, to the end | never | 1.5% |

Boundary errors rise in healthy runs as the activations gain entropy, so they are compared only within the second half of the run, by a factor of 2.
That factor was tested on synthetic series only.
