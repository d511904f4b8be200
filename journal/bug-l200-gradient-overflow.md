# L200: A row that rounds to zero overflows the gradient

**Found by** an independent model's test, which left no script.

**How it showed.** Standard models of width 64 with small steps stopped with "the gradient ... exceeds 2^12", and were advised a lower learning rate.
With 4 stages and 4 microbatches of 64 tokens, release 0.3.1 stopped within 100 steps on each of three synthetic corpora: a Markov chain, random words and a cycle.
With microbatches of 128 tokens, none of six runs stopped in 300 steps.

**Wrong guess.** These messages have 0.42 bits per value, so I took it for the growth of dither noise (L8), and planned to bound a decoded gradient's norm. A trace of
each message refuted that. Dither multiplied the energy by 6 to 14 at every boundary in every step. In the failing microbatch, one stage's backward pass
turned an energy of 0.0005 into 4,250, nearly all of it in one row, and the next stage made that 4e7.

**Cause.** A message's first row has no prediction, and a small step has no token means. If the dead zone takes all its codes, the row decodes to exactly zero.
A first token attends only to itself, so the row stays zero in every later layer. An RMSNorm multiplies the gradient of a zero row by 1 / sqrt(epsilon), which is 316.

| option | verdict |
| --- | --- |
| Force one code of such a row to 1 | It costs bits, so the search for a step might never fit its budget. The next row can cancel it |
| Scale the row's gradient down at the sender | The later stages have overflowed by then |
| **Add noise to such a row in the decoder** | **Built.** It costs no bits, and is at most a sixteenth of the step |

**Fix.** With `compression.fill_zero_rows`, a decoded row that is practically zero gets pseudo-random signs at a quarter of its modelled deviation, or a sixteenth of the step
if that is less. The encoder's reconstruction does the same. The three runs then finish 300 steps. With the setting off, the same build stops at steps 3, 10 and 13.
The finder's corpus is unknown, so its four seeds were not repeated. Such a run still loses far more than 3%, and prints the notice for unmeasured settings.

**Tests.** `test_small_microbatches.py` and `StandardModelTest.ASmallRowIsNotDecodedToZero`.
