# A408: a start was quadratic in the token files, and each held a descriptor

**Found by** an independent model's tests.

**How it showed.** A resume took 15 s with 10,100 files of one size. With 2,100 files and 4,096 descriptors, every live fork failed.

**Cause.** `CheckValidationIsNoCopy` read each pair of a training and a validation file of equal size. `ShardSequence` kept each file open, and the check of a fork opened them all again.

**Fix.** The check splits the files into groups by size, and then by the digest of each next block, and drops a group that lacks either kind.
Digests of the first tokens alone, as the report proposed, would stay quadratic for files with a common prefix.

A process keeps at most 512 token files open, or an eighth of its descriptors, and opens the others for each read (`ApplyOpenFileLimit`).
Reads are random, so an LRU cache would gain nothing. A reopened file's inode is not compared, because every block is checked against its digest and a restored copy should work.

**Cost.** An `open`, an `fstat` and a `close` per block of such a file. Moving or deleting it now fails the read, where an open descriptor hid that until the next start.

**Tests.** `ManyFilesTest` and `test_many_token_files.py`.
