# C405: workers joined another test's run

**Found by** an independent model's tests of 074dfce0.

**Cause.** Tests shared a secret, and workers dial a dead peer's port, which another test may receive.

**Fix.** `write_secret` gives each test a random one.
