# F25: A pin in a cut-off site is confirmed

**Found by** an independent model's test.

**How it showed.** `pin` gave no warning, and the other sites deleted a stage of that step.

**Cause.** Any neighbour's echo confirmed a pin.

**Fix.** Workers also flood which stages of each pinned step they hold, once they have stored the pin. `pin` confirms only when that covers every stage. A pin cannot take effect across a partition, unless the others keep every checkpoint while a site is away, which no disk size allows.

**Test.** `test_pin_warns_unless_a_holder_of_each_stage_has_it`.
