# M505: Workers that were upgraded on unwritable disks withheld their tokenizers

**Found by** an independent model's test of M412's fix.

**How it showed.** Two forked workers of 0.3.1 were upgraded on full disks, and replaced. Their successors had the pinned step of run 0, but not its
tokenizer, so its `export` failed.

**Cause.** A worker offered only the objects in `inputs/`, and could not convert the earlier release's `tokenizer/` to them.

**Fix.** Until the conversion has succeeded, the worker also offers its result from memory.

**Test.** `DirectoryFilesTest.ServesTheTokenizerOfAnEarlierReleaseBeforeItsConversion`.
