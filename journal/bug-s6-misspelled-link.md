# S6: `plan` drops a link whose site is misspelled

**Found by** an independent model's test.

**How it showed.** It predicted 0.03 s for a step of 2 s.

**Cause.** Only `--predict-only` validated the cluster, because a proposal may start from invalid stages.

**Fix.** A proposal validates the cluster without its stages.

**Test.** `test_link_to_an_unknown_site_is_refused`.
