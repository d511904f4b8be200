# F5: A fork of a copy rolls the original back

**Found by** an independent model's test.

**How it showed.** Workers on copies of the state directories were started with `--fork-at`, and the original cluster followed them.

**Cause.** They dialled the addresses in the copied `metadata`.

**Fix.** Stored addresses and the roster count only for the worker name, advertised host and path that stored them. The cost: a worker that was moved or upgraded from 0.3.0 knows only its `--join` addresses at its first start. A clone that keeps all three cannot be told from its original.

**Test.** `test_a_fork_of_copied_directories_does_not_reach_the_original`.
