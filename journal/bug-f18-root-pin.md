# F18: `pin` as root breaks an unprivileged worker

**Found by** an independent model's test.

**How it showed.** After `sudo farpipe pin`, the worker could not write to `pins/`, and reported a disk error for good.

**Cause.** The command created files and directories that belonged to root.

**Fix.** `FileOwnerScope` gives what the command creates to the owner of the state directory. Files that 0.3.0 left to root need one `chown`.

**Test.** `test_a_pin_by_root_belongs_to_the_owner_of_the_directory`.
