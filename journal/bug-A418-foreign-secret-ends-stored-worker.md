# A418: another secret at a join address ended a stored worker

**Found by** an independent model's test.

**How it showed.** The workers' only `--join` address was reused for another job. A restart then ended that worker with "the secrets
differ", and a fork, which restarts every worker, ended all of them.

**Cause.** The fix of A8 tolerated a mismatch only while another join address had none. For another secret, the evidence is a TLS
alert, which anyone at the address or on the path can send.

**Fix.** The transport reports that alert as `ConnectFailure::kOtherSecret`. For a worker with a stored run, `Admission` treats it as
an unreachable address. A new worker still exits, and so does a stored one whose join addresses all prove, with the secret, that they have another
release.

**Cost.** A stored worker that is given the wrong secret file no longer exits. It runs as if it were cut off, and warns at each attempt.

**Test.** `AdmissionTest.AnotherSecretEndsOnlyAWorkerWithoutAStoredRun`, and `test_a_foreign_secret_ends_no_stored_worker`.
