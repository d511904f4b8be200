# A414: `fork` as root locked the owner out, and `pin` failed on a copy without empty directories

**Found by** an independent model's tests of 074dfce0.

**Cause.** Only `pin` created its files as the directory's owner. It locks `state/checkpoints/` of `train`, which is empty, so rclone and object stores omit it.

**Fix.** `fork` of a directory runs in the same `FileOwnerScope`, including its upload to a local archive. A side branch still belongs to the user who makes it. `pin` creates the missing directory, as its owner.

**Tests.** `test_files_of_a_fork_by_root_belong_to_the_owner_of_the_directory` and `test_pin_accepts_a_copy_without_empty_directories`.
