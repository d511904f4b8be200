# A410: commits stalled while a worker deleted a restored backup's expired files

**Found by** an independent model's tests of 074dfce0. Its script, with `cp` in place of `rsync`, shows the stall at 074dfce0 and passes now, in one run each. The probable fix is the work on [many checkpoints](bug-a21-message-sizes.md), which was not confirmed. It has no test of its own, because the symptom is a measured speed.
