# A420, in part: a `--join` address that had reached the worker itself was never dialled again

**Found by** a model's reading of 074dfce0. It shares no cause with A405.

**How it showed.** A host name resolves to worker a, which joins only that name, and later to worker b. The two never meet.

**Cause.** `Transport` kept "this address is my own" for the life of the process, and `Admission` erased the address.

**Fix.** Both keep that for 10 s (`kOwnAddressLifetime`).

**Tests.** `test_a_join_address_that_has_led_to_the_worker_itself_is_dialled_again` and `AdmissionTest.AnOwnAddressIsDialledAgainAndMayThenLeadToAnotherWorker`.

**Cost.** A worker that lists itself under another name than it advertises resolves that name every 2 s, and connects to itself every 10 s.

**What remains.** A name that resolves only to the worker itself counts as an answer, so such a worker can start a new run before the name has its other addresses.
