# A412: `launch` exited with 1 on a joined worker's lock

**Found by** an independent model's tests of 074dfce0. It is the same bug as A311, which was found and fixed separately: `launch` failed on the lock of a worker that it had not started. Its script passes. See [the list of flaky tests](finding-flaky-tests.md).
