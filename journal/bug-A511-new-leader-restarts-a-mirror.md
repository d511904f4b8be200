# A511: each new leader restarts a mirror

**Found by** `test_a_replica_behind_a_slow_link_loses_its_stage`, in 1 of 80 stressed runs: a withdrawn worker behind 1 Mbit/s got no mirror in 180 s.

**Cause.** The snapshot being mirrored was known only to the leaders. With one stage, or when all leaders change together, the next leader chose the newest snapshot, and the transfer started again.
A simulation in which the leader changes every 6 s, and a transfer takes 40 s, completed no mirror in 146 s.

**Fix.** A worker remembers the step from its assignments, and continues with it if it becomes a leader. The same holds for the step that is mirrored for a takeover. That simulation completes three mirrors.

A leader whose process has just started knows no such step, and still restarts the transfer once. In a crash loop it loses the role.

**Test.** `MirrorLeaderChangeTest` fails without the fix.
