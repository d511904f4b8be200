# `status A,B` and `export A,B` answered from the lagging half of a partition

Found by an independent model's test.

**Symptom.** At commit 601, `export` wrote step 42.

**Cause.** An answer that reached exactly half of the workers was conclusive, so B was never asked.

**Fix.** `status` stops asking only at a majority, and `export` and `evaluate` ask every side.

**Tests.** `test_address_list_answers_from_the_leading_half`.
