# M46: The last line lists a site whose disk has just failed

**Found by** the simulator.

**How it showed.** In seed 28 of `RandomMirrorTest`, the line named three sites, one of which had a failed disk.

**Cause.** A read error did not withdraw the confirmation of the disk's other files, and nothing qualified the end record once it existed.

**Fix.** After a checkpoint's first read error, the final step counts only once it has been read again. If a disk of a named site fails after the record, which the write of the `finished` marker shows, the last line names the worker and says to export first. A failure after a disk's last operation cannot be seen.

**Test.** `MirrorTest.TheLastLineNamesADiskThatFailsAfterItsCopyIsConfirmed`.
