# A4: One HTTP connection exhausts a worker's memory

**Found by** an independent model's test.

**How it showed.** A client without the secret sent pipelined requests and read no response, or sent an endless chunk size. The worker's memory grew without bound.

**Cause.** libevent keeps reading while a response is unsent, and its limits cover only what it has parsed.

**Fix.** A connection with more than 128 KiB of unparsed input is closed.

**Test.** `test_status_port_closes_a_connection_with_too_much_unparsed_input`.
