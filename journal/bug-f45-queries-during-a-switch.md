# F45: Commands failed while another client forked the run

Found by an independent model's test.

**Symptom.** In 3 of 8 random schedules, `status` or `export` got "Connection refused", or `status` of a directory said
`not_running`.

**Cause.** A switching worker closed its listener, and the restarted process opened a new one after it had switched the
directory.

**Fix.** The restarted process inherits the listener, so connections wait in its queue. A client repeats a query once if
its connection breaks. Retrying refused connections for a while instead would delay every command on a stopped run. A
switch that takes over 3 s still times a `status` out.

**Tests.** `test_worker_accepts_connections_throughout_a_switch`.
