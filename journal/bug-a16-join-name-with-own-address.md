# A16: One join name for all machines isolates every worker

**Found by** an independent model's test.

**How it showed.** With a host name that had one address per machine, no worker opened a session, and none said why.

**Cause.** The resolver puts a machine's own address first. The dial ended there, and the whole name counted as the worker itself.

**Fix.** If a name has several addresses of one family, each counts as a machine. A dial tries those without a session in random order, until it opens one. A proxy still chooses the address itself.

**Test.** `test_one_join_name_with_the_address_of_each_worker_connects_them`.
