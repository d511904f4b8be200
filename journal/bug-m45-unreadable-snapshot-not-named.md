# M45: The end of a run does not name a snapshot that nobody can read

**Found by** the simulator.

**How it showed.** A snapshot's only disk failed just before the end. The last line allowed releasing any site, including that disk's.

**Cause.** The list of unmirrored steps covered only the snapshots that some worker reported.

**Fix.** It covers every snapshot and origin that the run retains, and the status of a finished worker shows it too. The run still finishes, because that disk may never return. The line also names a snapshot that earlier settings never kept.

**Test.** `RandomMirrorTest`, seed 28.
