# A307: a restored replacement is refused under an excluded name (open)

[The independent check](independent-check-0.4.0.md) found it. The empty replacement of an excluded worker exits with that worker's error if it has restored from the archive before it meets a peer. A new name works.

**Cause.** `Node::Implementation::may_have_computed` takes the restored commits, and then the loaded state, for earlier use of the directory. A fix must tell them from those of a faulty
worker that has lost its metadata, and has not been tried.

**Test.** `test_a_restored_replacement_may_have_the_name_of_an_excluded_worker`, which is expected to fail.
