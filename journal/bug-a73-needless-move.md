# A73: A stage moves needlessly after two quick losses

**Found by** a model's review of a test that failed on loaded cores.

**How it showed.** A guest took on a stage whose last home replica then died. Two other workers were added, and the guest left four steps later. Commits continued.

**Cause.** Unknown.

**Fix.** Not attempted.

**Test.** `test_a_worker_takes_on_a_stage_that_has_lost_its_spare` showed it once. No directed test exists.
