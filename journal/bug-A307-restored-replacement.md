# A307: a restored replacement was refused under an excluded name

[The independent check](independent-check-0.4.0.md) found it. The empty replacement of an excluded worker exited with that worker's error if it had restored from the archive before it met a peer.

**Cause.** `Node::Implementation::may_have_computed` took the restored commits, and then the loaded state, for earlier use of the directory.

**Fix.** A restored directory has metadata without content. A worker that has met another has written some, and one that has lost both copies has a record of that loss (F507), so commits no longer count.
A restored worker's state counts only after its first gossip, which its peer sent before it could have any of its results.

**Limit.** If that first gossip comes from a worker that does not know of the exclusion yet, or the replacement has restarted with metadata of its own, it is still refused, and the error advises a new name.

**Test.** `test_a_restored_replacement_may_have_the_name_of_an_excluded_worker`. As an expected failure it waited for the exit or for 1,000 more commits. With the fix that measured speed:
one of 12 stressed runs had followed 900 steps at its timeout. It now waits for the readmission itself, and for the replacement's own updates 20 steps later.
