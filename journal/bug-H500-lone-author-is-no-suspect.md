# H500: the lone author of a contradicted commit is no suspect

**Found by** `test_advice_names_a_suspect_that_died_before_the_third_result`, which failed in about 1 of 10 runs under stress.

**How it showed.** A faulty machine had committed steps alone, a joiner contradicted it, and it died. The run continued without advice to roll back.

**Cause.** `JudgeStates` makes suspects of the authors of two states with one parent. A lone replica may commit ahead of a joiner. A trace of a failure
shows both ways in which that pair is then missing: the leader had only the joiner's state of step 60, since the author had dropped its own, and then both
states of step 61, whose parents differed. Only the joiner became a suspect, without an opponent.

**Fix.** `JudgeUnauditedCommit`: if a state contradicts a commit, and one machine has authored every reported committed state from that step on, both
sides become suspects, as they would have one step later. It reads only the present reports, so it does not depend on who leads.

**Cost.** A healthy lone replica now also needs an audit after a faulty joiner has contradicted a committed step, as after any other dispute.

**Limit**, from reading the code: an author that dies before the contradiction is reported is no suspect, and gets no advice.

**Test.** `LateDisputeTest` fails without the fix at each of its three rates.
