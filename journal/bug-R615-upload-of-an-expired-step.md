# R615: a worker could upload a step that had expired

**Found by** a failure of `ArchiveTest.ConcurrentWritersUploadEachStateOnceAndKeepACompleteStep` on loaded cores. Nothing was lost; the next round deleted the step again.

**Cause.** Between a writer's listing and its read of the manifests, another writer completed a newer step and deleted the listed one. No step then seemed intact, so none seemed expired. A task lists the archive again before it runs, but did not apply retention again.

**Fix.** It does.

**Test.** `ArchiveTest.AWriterWithAnOutdatedListingUploadsNoExpiredStep`.
