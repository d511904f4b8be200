# Chunks that were sent twice, and a link that idled between totals

## Problem

`FixedBatchTest` passed by chance. With one computing site, a total takes 1.64 s of a link, and that should be the step. Some steps took 2.25 s, and one run of ten
stayed at 4.5 s. A trace of every chunk that crossed a link showed three causes.

1. **A relayed chunk was overtaken.** A source without a session to its subscriber sent the chunk through other workers, and dialled. The new session's first frame
   arrived earlier, so the subscriber saw a gap and restarted the stream. The total crossed the link twice, and the relay's own totals waited behind it.
2. **A total was assigned one step late.** The computing site has the total of a step before it may apply it, but a lagging site was not given that one.
3. **Successive totals came from different workers.** They shared the link, so both arrived at the time of the second, and the link idled until the next commit.

## Options

Mean seconds per step of steps 7 to 18, simulated:

| each on top of the last | 54, 90, 102 and 150 workers | single steps |
| --- | --- | --- |
| Before, two seeds | 1.66 to 4.50 | 0.4 to 6.3 |
| Chunks wait up to 1 s for a session, and totals are assigned a step earlier; two seeds | 1.64 to 1.73 | 0.3 to 3.8 |
| The sender of the previous total sends the next; three seeds | 1.64 to 1.67 | 1.59 to 1.77 |

Only sums and states wait for a session. When activations and gradients waited too, the step of a worker's death took 1.41 steps instead of 1.34.
Keeping a stream on its relay until it has drained was not built: a relay has no flow control, so it would take the whole window of 8 MiB.

## The same at a gateway

When the remote gateway died, the local one relayed its queue through its own site, where nothing pushes back. Four seconds of the link's traffic left at once, towards a dead worker.
A gateway now waits for its session in the same way. The step of that fault fell from 15.7 s to between 12.1 and 12.5 s, against 10.4 s without a fault.

## A standby that gained nothing

With tasks as the limit, 102 workers took 3.26 s per step and 90 took 2.97 s. The uneven shares of the first steps had made the exchange look long, so a site became a standby.
That gained nothing, but a return needed a gain of 8% too. A site now returns unless the steps without it are 4% shorter, which gives 2.98 s.
Ignoring step 2 would avoid the trial, but delays the choice on links that do limit the step, and was not tried.
