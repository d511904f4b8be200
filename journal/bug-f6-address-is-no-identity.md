# F6: a command on a directory reached another run

Found by an independent model's test.

**Symptom.** `fork`, `stop` and `status` on a copied or stale directory acted on whichever process had its `address`.

**Cause.** The client trusted that file.

**Fix.** Each status reply identifies the locked directory by boot ID, device and inode, and the client compares it.
Workers of 0.3.0 lack the field, so for them the client only requires that some process locks the directory. Queries to
an advertised address name their worker. Cost: a directory reaches a running worker only from its own machine.

**Tests.** `test_commands_on_a_copy_do_not_reach_the_original`.
