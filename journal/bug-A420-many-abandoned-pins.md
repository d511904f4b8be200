# A420: hundreds of abandoned pins stalled the commits

**Found by** an independent model's test, as a lead. The row's other parts are [A400](bug-A400-long-history-blocks-the-handshake.md) and
[the own address](bug-A420-own-address-is-never-dialled-again.md).

**How it showed.** 40 workers on three cores, each with 399 abandoned pins on its disk, committed 7 steps in 38 s. The first guess, with the pins on only two of them, did not show it.

| cause | fix |
| --- | --- |
| After each change of the membership, every worker rebuilt the holders of every file from every member's list: half of the profile | Equal lists are stored once, and `ListFileHolders` visits each once. Files with the same holders share one decision. Long lists delay the next scan |
| Each copy was followed by a listing of the disk, and by a new list that all workers fetched and scanned | While 16 or more copies remain, only the periodic listing publishes them |
| Each verified file rebuilt the list in quadratic time, and each round searched it for the next file | A set of the unverified files; the list is rebuilt after the last |
| A listing parsed a segment of the log for each pin, and copied a prefix of the history for each fork, on the thread that commits wait for | One read per segment, one pass over the pins, and 5 ms more between listings for each file above 256 |
| Each pin's log was read, hashed and transferred from the fork's step on | One pass gives all digests, because a log is now a concatenation of records. The last pin's log is fetched first, and includes the others |

| 40 workers on three loaded cores; single runs | before | after |
| --- | --- | --- |
| Steps per second with one pin | 13 | |
| With 399 pins on every disk | 0.2 | 13 |
| With 399 pins on two disks | 7.5 | 13 |
| Files of those mirrored to the second site | about 150 of 800 in 40 s | all in 20 s |

The changes were not timed separately.

**Cost.** With 3,000 files, a deleted one is noticed after up to 19 s, and not 5 s. A new copy counts that much later while others remain.

**Tests.** `SharedFilesTest.HundredsOfAbandonedPinsAreMirroredWithFewListings`, `SharedFileRuleTest` and `test_many_abandoned_pins.py`. The last passes without the fix; it covers the batches and the new logs on real disks.
