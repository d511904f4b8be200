# A26: A replacement could not have an excluded worker's name

**Found by** an independent model's test.

**How it showed.** A healthy worker with an empty directory exited with status 1, because its name had been excluded.

**Cause.** An exclusion named a worker, and was permanent.

**Fix.** A worker that learns of its name's exclusion before it has held a state, and whose directory was unused, readmits the name with a further invalidation. The invalidations of one name
alternate between exclusion and readmission by their index, so the stored format is unchanged. The replacement gains nothing that a new name would not give it: the first machine and the name
remain suspects. A name is readmitted twice at most, because a supervisor that wipes a faulty worker's directory would otherwise void the uncommitted steps without end.

**Cost.** A readmission repeats the uncommitted steps, and the replacement's stages are audited at every step. Only the machine of a name's first exclusion is recorded as a suspect.

**Test.** `test_healthy_replacement_may_have_the_name_of_an_excluded_worker`.
