# F61: A stale worker with a guest stage forks alone

**Found by** an independent model's test.

**How it showed.** Its own guest stages covered the run, so it asked no peer, and made a rival run.

**Cause.** The fix of F50.

**Fix.** That fix is undone.

**Test.** None: the set-up that showed it depends on timing.
