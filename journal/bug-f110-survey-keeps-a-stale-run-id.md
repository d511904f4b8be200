# F110: An empty worker that met a stale worker never counts in the survey

**Found by** an independent model's test.

**How it showed.** The machine of stage 1 was replaced, and all workers were started with `--fork-at`. The empty worker first met a worker that had missed a fork. After that one had caught up, both workers of stage 0 waited without limit for "a worker of stage 1", which was running. With the current worker first, the fork was made.

**Cause.** `ForkSurvey::MergeSurvey` gives the empty worker's survey the first run ID that it meets, for good. The others ignore a survey of another run, and a waiting worker calls `AnswerForkSurvey` only once.

**Fix.** A worker without a run restarts its survey from its own answer when a peer with a longer history sends the survey of another run. The length only grows, so a stale peer cannot switch it back.

Still open: an empty worker that reaches the current run only through other empty workers keeps the first run ID.

**Test.** `test_empty_worker_that_met_a_stale_worker_counts_in_the_survey`.

**In release 0.4.0** ([explicit-forks.md](explicit-forks.md)). The survey is gone. `farpipe fork` asks each worker for its history and merges the answers. The tests are now `test_an_empty_worker_that_met_a_stale_worker_follows_the_fork`.

**Since 0.4.0** ([the selection of a run](run-selection-at-a-start.md)). The survey is gone. An empty worker adopts any history that it meets, and then every extension of it, through any chain of workers. `RandomStartsTest` checks that all reach the newest fork; the ported test is `test_empty_worker_that_met_a_stale_worker_follows_the_next_fork`.
