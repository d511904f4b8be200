# F14: an old stop request ended the resumed run

Found by an independent model's test.

**Symptom.** A worker that was cut off during a `stop` stopped the restarted workers when it reconnected.

**Cause.** Every worker kept and flooded the request, and each could end the run.

**Fix.** A request names the process that received it, and is valid only while that process is reachable. Only that
process ends the run. Cost: if it dies during the save, `stop` fails and the run continues.

**Tests.** `StopRequestTest.AWorkerThatWasCutOffDoesNotStopTheResumedRun`.
