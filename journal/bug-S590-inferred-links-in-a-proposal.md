# S590: `plan --output` wrote inferred links as if they were listed

**Found by** an independent model's tests of the fix of [S407](bug-S407-unlisted-link.md).

**Cause.** `plan` added its assumption for an unlisted link to `cluster.links`, which a proposal copies. `launch` and the workers then took it for a fact.

**Twin.** The search and the simulated workers saw that link too. For a chain of three sites, `plan` left the middle one idle, to relay for a "direct" link that is the very path through it.
It so counted that path twice, and real workers relay only if all three links are listed.

**Fix.** `Hardware::inferred_links` marks them. They limit the modelled and simulated traffic, but get no relay, and the simulated workers do not know them, as real ones would not. A proposal names them in comments.

**Cost.** `launch` does not limit such a link, as with the given file. If a proposal drops the site in the middle of a path, another `plan` on it needs the link that the comment names.

**Test.** `test_a_proposal_neither_lists_an_inferred_link_nor_relays_for_it`.
