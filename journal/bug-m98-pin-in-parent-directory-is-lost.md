# M98: A pin in `parents/N` is confirmed, and lost with `parents/`

**Found by** an independent model's test.

**How it showed.** `pin` refused an abandoned step with "name a directory that stores it". `pin STATE/parents/0 --step 40` then printed
"pinned" and exited 0. Removing `parents/`, which the manual says deletes nothing pinned, deleted every copy of the step.

**Cause.** `FindStateDirectories` takes `parents/N` for a state directory, and the pin is written inside it. Only a later switch reads those
pins, so the step is neither linked into `pinned/N` nor mirrored.

**Fix.** `pin` refuses to add or remove pins in `parents/N`, `pinned/N` and `switch/N` of a forked directory, also through a symbolic
link. It says how to keep an abandoned step, and the first refusal says that such a step cannot be pinned. The first version checked only the
canonical path, and missed a `parents/` that is itself a symbolic link. The path as given is now checked too. The link's target, named
directly, is not recognized.

**Test.** `test_pin_in_a_parent_directory_survives_its_removal`, `test_pin_refuses_changes_in_the_store_of_an_earlier_run`,
`test_pin_refuses_changes_below_a_linked_parents_directory`.
