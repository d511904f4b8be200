# M51: A marker of 0.3.0 names the wrong site

**Found by** an independent model's test.

**How it showed.** A restarted worker said that the final step was only in its site, which had one of three stages.

**Cause.** An empty set of sites was described as the worker's own site.

**Fix.** The last line says that the sites are unknown, and asks for an export. Not fixed: such workers of two sites that restart without every stage keep waiting.

**Test.** `test_marker_of_release_030_names_no_site`.
