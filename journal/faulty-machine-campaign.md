# The faulty-machine campaign and the planted bugs in 0.3.1

## `simulate --faulty-machine`

| seeds | code | failures |
| --- | --- | --- |
| 1,000 to 2,999 | Before the fixes of H90 to H92 | Seed 2,435 |
| 10,000 to 19,999 | After them, and before those of H100, H101 and H114 | Seed 14,111 |

No seed committed wrong work or excluded a healthy worker. In both failures, a faulty worker became a guest of stage 0 and disagreed with its only
healthy replica on a validation. A trace showed that no other healthy machine had the data, so none could decide. Seed 2,435 stopped at the sixth
disagreement (P31). In seed 14,111 the faulty worker died, and the lone suspect waited for another machine (P30).

The manual describes both outcomes. The campaign gives a second healthy replica only to a faulty worker's home stage, so it expects more than is
promised. It was left unchanged, and `make simulate` does not run it.

## `plant_bugs.py`

All 14 planted bugs were found, at 825c9f0. The latest first failure was seed 838 of the 2,000 with a faulty worker.
