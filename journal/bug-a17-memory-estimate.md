# A17: the memory estimate omitted messages, and `--memory-mib` was exceeded

**Found by** an independent model's test.

**Symptom.** A worker with the documented 1 GiB died in a step of 1,048,576 tokens. With `--memory-mib 800`, workers used 1,600 MiB.

**Cause.** A replica keeps four messages per microbatch until the step is agreed. The default budget for activations was one
microbatch per stage, whatever the memory.

**Fix.** The worst case includes a lone replica's messages of all unagreed steps. The default budget is at most the spare memory,
and a worker warns if the rest can exceed `--memory-mib`. Cost: a worker with little memory recomputes more, and may host
fewer stages.

**That left it open.** A worker below the worst case only warned, and with the same 1 GiB and step the middle stage still ended with `std::bad_alloc`.
The guess was that retained messages would have to move to disk. They can simply be dropped: see [memory-budget.md](memory-budget.md), which replaced the estimate.

**Tests.** `test_memory_budget.py`, and `MemoryCheckTest.FurtherMicrobatchesNeedNoFurtherMemory`.
