# A404: a relayed export failed after short outages, and called intact checkpoints missing

**Found by** an independent model's tests.

**How it showed.** Outages of 3 s between the workers ended `export` with "found no intact checkpoint".

**Cause.** The relay never repeated a lost block. `QueryRelay` has done so since the [fix of A400](bug-A400-long-history-blocks-the-handshake.md), and the
reproduction passed before this change. Two gaps remained. A state takes several requests, and one that began during an outage failed at once with "no route", or with a refused
connection, which lost the download. And a holder that did not answer counted as one without the checkpoint.

**Fix.** The requests for checkpoints, their lease and the inputs are repeated for 10 s while the worker cannot be reached, and the download keeps its offset. If a stage is then missing, the error
names the workers that have not answered. Waiting inside the relay was rejected: it would miss the direct routes, and would delay `fork` for a dead worker.

**A regression of that fix,** found by a model's test: a worker whose download had timed out was never listed again, so one stalled connection ended an export. Only a listing's timeout excludes a worker now.

**Cost.** A holder that dies during an export costs 10 s for each state that is requested from it, where the next holder was asked at once.

**Tests.** `QueryRetryTest`, `CommittedStepTest` and `test_export_names_the_unreachable_holder_of_a_stage`.
