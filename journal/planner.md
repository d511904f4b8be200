# Predicting a step

`plan` must predict a step within 15% on clusters that it was not tuned on, and be fast enough to search
placements. It met that on 6 of 12 clusters (`docs/planning.md`).

## The model

| option | verdict |
| --- | --- |
| The step limit, a closed formula | Leaves out fill, drain and the reduction. The measured mean step was 1.0 to 1.7 times the limit, so no constant factor fits |
| The protocol under `tests/simulation` | Exact, but one `fenmark` scenario takes seconds, and a search needs hundreds |
| **A task graph with list scheduling** (chosen) | A whole search of `fenmark` takes seconds. It calls the scheduler's code to deal microbatches, but restates its priorities and reduction trees, and has no rebalancing within a step |

Task times come from one real step of the stages `[0, 1, 0, 0]` layers, which separates the embedding, a
layer, a boundary and the head. Profiling the real stages would need the whole model in memory.

A gradient sum over n microbatches is taken as `gradient_bits + log2(n) - 1` bits per value, and 0.8 fewer
with entropy coding. The first guess was 2 bits more; the first steps of `fenmark` showed about 12 bits at
n = 32 and 10 at n = 12.

## What validation showed

- **The median step is a poor measure of short runs.** Commits can come in bursts: over 5 steps, two
  clusters had a median of 61% and 83% of their step limit, which no schedule can sustain. The script now
  takes the mean between the second and the second-last commit.
- **State copies must yield to activations.** The only replica of a stage sends its state over the link
  each step. As one FIFO transfer it delayed the next step, and cluster 2 was predicted 36% too slow. In
  128 parts of low priority, as in the transport, the error is -1%. Cluster 5 went from +60% to +47%.
- **Contention dominates the error on one machine.** On `fenmark`, the limit from the profile was 4.59 s
  and from the running workers 7.10 s. Even relative to the limit the simulation is optimistic under that
  load: 1.22 against 1.54. Repeating a profile moved predictions by up to 15%. No factor was fitted,
  because it would describe this machine's load and not the product.
- **Open:** the busiest link's bytes are within 4% on 9 clusters, but 17 to 55% too high on 5, 6 and 9.
  Suspected and not checked: the size of sums over few microbatches, and the embedding's empty rows.
- A second machine (Zen 3, AVX2 only, 32 virtual cores) did not finish 5 steps of `fenmark` in 130 s, and
  its five uneven clusters were measured with the median, so those runs were not used.
