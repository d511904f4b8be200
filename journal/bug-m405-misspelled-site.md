# M405: a misspelled `--site` becomes the second site

**Found by.** An independent model's tests of release 074dfce0. It breaks P13 and P37 in effect.

**How it showed.** One worker of `east` ran with `--site esat`, and got the mirrors. Releasing `east` after status 0 lost the model.

**Cause.** Nothing compared the option with `[cluster]`.

**Fix.** A worker that `[cluster]` lists refuses a site that the table does not name. Two other cases cannot be told from valid use, and give a warning: a listed
worker in another of the table's sites, and an unlisted worker in a new site. Refusing the first broke eight tests that place a configuration's workers in fewer sites.

**Test.** `test_site_must_match_the_cluster_table`.
