# T9: A default ACL exposes private outputs

**Found by** an independent model's test.

**How it showed.** From an input of mode 600, shards and weights got mode 664.

**Cause.** Below a default ACL, the kernel ignores the umask.

**Fix.** If an input is private, the new directory loses its inherited ACLs before the first file is written. An input's group bits count only if it has no ACL.

**Test.** `test_default_acl_does_not_expose_outputs`.
