# A501: a new cluster exited during an outage of its bucket

An independent model's tests found it.

**How it showed.** With `data.initial_weights` in the bucket, or with `training.mask_documents`, new workers exited with status 1.

**Cause.** The outage became a plain error of the configuration, which a worker loads once.

**Fix.** The error keeps its type. Such a worker still adopts a peer's run, refuses nothing, and restarts once the bucket answers. If its arguments are invalid without the weights' `config.json`, it waits before it listens.

**Test.** `test_a_new_cluster_waits_for_the_settings_in_the_bucket`.

**Cost.** A wrong endpoint now makes these workers wait too, with its error in the log and the status. They read those inputs twice.
