# A500: a worker that started during an outage never got the initial weights

An independent model's tests found it.

**How it showed.** The worker of stage 1 joined a new run while the bucket of `data.initial_weights` answered 503. The run stayed at step 0 after the outage.

**Cause.** `CompleteConfig` ignores unreadable weights for a stored run, which rarely needs them, and nothing opened them again.

**Fix.** While the node must compute state 0 and cannot, `BucketWatcher` retries the weights, and restarts the process once they open with the run's digest. That also covers expired keys, and a later replay from step 0.

**Test.** `test_a_worker_that_joins_during_an_outage_gets_the_initial_weights_later`.

**Cost.** Such a worker downloads the weights twice. Waiting at the start was rejected: an outage would then keep out workers that get their states from a disk or a peer.
