# A22: Commands deadlock or exit if a thread cannot be created

**Found by** an independent model's test.

**How it showed.** Under `ulimit -v`, `fork`, `train` and `worker` hung. Under `ulimit -u`, a running worker exited when it redialled a host name.

**Cause.** When `JobScheduler`'s constructor threw, it joined threads that only its destructor stops. The lookup's `std::system_error` is not the `Error` that the dialler catches.

**Fix.** The constructor stops its threads and names the limits. Going on with fewer threads was rejected: the next allocation or thread would fail instead. A lookup without a thread is a failed dial, which is retried, and `train` commits on its main thread if it gets no other.

**Test.** `test_train_exits_if_a_thread_cannot_be_created` and `ThreadLimitTest`.
