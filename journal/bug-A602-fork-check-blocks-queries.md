# A602: the check of a data fork blocked `pin`, `export` and `fork`

**Found by** an independent model's tests. While a worker downloaded a fork's corpus, also after Ctrl-C, `export` hung for minutes, and `pin` and `fork` took stage 0 for lost.

**Cause.** The check ran on the thread that answers every query of the disk.

**Fix.** Each check has a thread of its own. One more thread would not do, because the next fork's check would wait behind the interrupted one. A worker refuses a check while 16 are running.

**Twin.** The threads that scan a corpus did not inherit `FailOnOutageScope`, so a check outlasted an outage that began during its scan. They now do. That was found by reading, and has no test.

**Limit.** The worker finishes the download of an interrupted check, because neither a connection nor a relay tells a handler that its client has left. A later fork to that data uses the result.

**Test.** `test_the_check_of_an_interrupted_fork_blocks_no_client`.
