# S531: a run with one site stays in `mirroring` while a disk fails (open)

**Found by** an independent model's test of the fix of M520.

**How it shows.** One worker cannot read back a snapshot that another has. The finished run says that it "is being mirrored to a second site", and had not exited after 50 s. A write error on that path does the same.

**Cause.** A failed read-back now counts as a disk error, for which the end of a run waits. That wait was not examined further. No data is lost.

There is no test yet.
