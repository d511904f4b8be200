# R504: a launched side branch archived another tokenizer

**Found by** an independent model's test of da3f1770. An export from the branch's archive lacked the chat template, and its origin could not be exported at all.

**Cause.** `fork --output` writes `inputs/` into the output directory. Workers serve and archive only their own, and built a partial record from the fork's data.

**Fix.** The first `launch` adds the inputs to the state directory that it gives to a worker. The migration of [R501](bug-R501-released-side-branch.md) does that for a branch that has been launched before.

**Test.** `test_the_workers_of_a_launched_branch_have_its_inputs`.
