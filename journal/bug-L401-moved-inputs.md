# L401: A microbatch that moves can cross the link twice

**Found by** an independent model's test. It is still open.

**How it showed.** With a straggler that changed every 2 s, `launch` had a forward ratio of 7.2 to 7.8 for 8.

**Cause.** A microbatch that moves inside a site already gets its input from the replica that has reported it (`FindLocalCopies`). The simulator's trace shows what remains:
the input is on the link when the microbatch moves. The old owner cancels its request and discards what arrives, and the new owner asks the sender again.

**Measurement.** Two stages with three replicas each, in two sites, with `fenmark`'s costs and one seed. Each replica of stage 1 in turn is slow for 2 s. The layout reserves 2%.

| straggler's speed | further activation bytes | with a report at every arrival |
| --- | --- | --- |
| 0.3 | 1.5% | 0.9% |
| 0.15 | 11.5% | 13.0% |

| option | verdict |
| --- | --- |
| Report each input when it arrives, instead of within 100 ms | **Failed**, see above. I had guessed that most repeated inputs had arrived and were unreported |
| The old owner keeps its request, and forwards the input | Not built. The step would wait for the very replica that it moves work away from, which may be paused |
| The sender defers a second request from the same site | Not built. It delays each such move, and the old owner must keep a message that it has cancelled |
| Limit the moves to the reserve | Rejected. A straggler would keep its microbatches, which breaks the requirement on stragglers |
| Reserve more | Rejected. Every run would lose bits for a fault that few have, and no fixed share suffices |

The repeats cost time on the link, and change no result. `status` and `summary.json` count them.

**Test.** `MovedInputTest.RepeatedActivationsFitTheReserveIsExpectedToFail` passes only while the repeats exceed the reserve.
