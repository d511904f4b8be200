# A504: live forks failed after the corpus was uploaded again

An independent model's tests found it.

**How it showed.** With equal bytes and new ETags, every live `fork` failed with "tokenizer.json: it has changed", until the workers restarted.

**Cause.** `CopySettings` kept the first listing of a subdirectory for the life of the process.

**Fix.** It refreshes old listings, as patterns do. The checks of a fork also expire all listings first, so a file that was added a second earlier is seen.

**Test.** `test_a_live_fork_lists_the_tokenizer_again`.

**Cost.** A few more listings per fork.
