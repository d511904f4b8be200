# F41: `pin` as root breaks a worker whose state directory belongs to root

**Found by** an independent model's test.

**How it showed.** The worker wrote through its group, and could not store later pins.

**Cause.** The fix of F18 took the owner of the directory, which was root.

**Fix.** It takes the owner of `metadata`, which the worker writes. The files of another unprivileged user are writable by their group.

**Test.** `test_the_worker_can_add_to_the_pins_of_another_user`.
