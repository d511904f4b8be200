# A601: a cluster's data fork was confirmed without its list of files

**Found by** an independent model's tests. After a fork by address, one more file that did not sort last left stage 0 waiting with "this data belongs to another run". With paused workers, it could appear at any time before the next start.

**Cause.** The client sent only the history. A worker guessed the files from prefixes of the matches, and recorded the list only once its node had the data.

**Fix.** `ForkCheckQuery` and `ForkQuery` carry the lists, and every worker stores them before it replies and restarts. A worker that has missed the fork asks its join addresses until one has the fork's list, instead of taking the first with any.

| option | verdict |
| --- | --- |
| Store the lists in the check | Without its fork, a list makes a new worker take those files for the run's |
| **Store them after the fork's record** | Chosen. A worker that crashes in between has not confirmed the fork, and gets the lists from a peer |

**Cost.** The two queries have about 60 more bytes per token file. If the disk takes the fork's record but not the list, the worker only logs a warning, because the fork has taken effect.

**Test.** `test_a_file_that_appears_after_a_fork_of_paused_workers_is_ignored`.
