# A17: the memory estimate omitted messages, and `--memory-mib` was exceeded

**Found by** an independent model's test.

**Symptom.** A worker with the documented 1 GiB died in a step of 1,048,576 tokens. With `--memory-mib 800`, workers used 1,600 MiB.

**Cause.** A replica keeps four messages per microbatch until the step is agreed. The default budget for activations was one
microbatch per stage, whatever the memory.

**Fix.** The worst case includes a lone replica's messages of all unagreed steps. The default budget is at most the spare memory,
and a worker warns if the rest can exceed `--memory-mib`. Cost: a worker with little memory recomputes more, and may host
fewer stages.

**Still open.** A worker below the worst case only warns. With the same 1 GiB and step, the middle stage still ends with `std::bad_alloc`.
A refusal at the start would be wrong, because replicas share the messages, and their number is not known then. A fix must move retained
messages to disk. That was not built.

**Tests.** `MemoryCheckTest.TheBoundCoversTheMessagesOfAStep` and `TheMemoryOptionLimitsActivationsOrWarns`.
