# F40: A fork restores a quarantined checkpoint

**Found by** an independent model's test.

**How it showed.** The damaged file returned to `checkpoints/` and stayed there, so `verify` kept failing.

**Cause.** `parents/` had another link to it. Renaming a link onto another link of the same file does nothing.

**Fix.** A switch verifies the files whose names are in `lost/`, and skips the damaged ones, so an intact copy in a later directory is taken.
The name alone is not enough, because `lost/` also receives intact files. Quarantine removes the source name after the rename. Each switch reads those few files.

**Test.** `test_a_quarantined_checkpoint_does_not_displace_an_intact_copy`, `test_a_second_link_to_a_quarantined_checkpoint_is_quarantined`.
