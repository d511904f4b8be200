# A12: A short secret can be guessed offline

**Found by** an independent model's test.

**How it showed.** A secret under 16 bytes only gave a warning, although a recorded handshake allows trying secrets.

**Cause.** The pre-shared key is one hash of the secret. That derivation cannot change, because `status` and `stop` work between releases.

**Fix.** A secret with fewer than 16 characters, or fewer than 5 different ones, starts no run. An existing run keeps it with a warning, and a new worker of that run must reach a peer within 5 s. No check can recognize every guessable phrase, so the message and the manual give a command that draws a random secret.

**Test.** `test_a_weak_secret_starts_no_run_but_continues_one`.
