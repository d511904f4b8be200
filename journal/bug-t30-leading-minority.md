# T30: `status A,B` answers from a lagging majority

**Found by** a model's review of the [fix for equal halves](bug-t30-leading-minority.md).

**How it showed.** During a partition, `status` reported the commit of two slow workers, although the third, whose address was given, was far ahead.

**Cause.** An advancing majority ended the search, and sides were ranked by size before their commit.

**Fix.** Every given address that no answer reaches is asked, and the advancing side of the same run with the newest commit answers. A silent address therefore costs a timeout in any position of the list. For a directory of `launch`, a majority still ends the search, because every paused worker would delay each poll of the status page.

**Test.** `test_address_list_answers_from_a_leading_minority`.

## `status A,B` and `export A,B` answered from the lagging half of a partition

Found by an independent model's test.

**Symptom.** At commit 601, `export` wrote step 42.

**Cause.** An answer that reached exactly half of the workers was conclusive, so B was never asked.

**Fix.** `status` stops asking only at a majority, and `export` and `evaluate` ask every side.

**Tests.** `test_address_list_answers_from_the_leading_half`.
