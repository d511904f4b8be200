# L5: The ratio omits a standard model's validation messages

**Found by** an independent model's test.

**How it showed.** `launch` reported 8.23, and the link's bytes gave 5.35.

**Cause.** Those messages are bf16. No report counted them, and the layout reserves nothing for them.

**First fix, in 0.3.1.** `train`, `launch` and `status` counted them, and the ratio was still missed.

**The trade-off.** With s validation microbatches per training microbatch, 8x allows 2 (1 + s) bits per training value. A stage with two machines receives each
validation message twice, because of its audit: in a run with s = 5%, the link carried 8.43 MB of them instead of 4.21, and the ratio was 4.71.

| option | verdict |
| --- | --- |
| **Reserve bytes for bf16** | **Built.** At the default s = 1% it takes 7% of the bits, or 15% with the audits, which raises the noise by half. At 8% it leaves under 1 bit, and from 14% nothing |
| Validate through the code of training | The validation loss would include noise that the export does not have |
| A finer code for validation, with 4 to 6 bits | **Failed.** It took only 4% of the bits, and small models had their plain loss within 0.1%, so I merged it (40c4d4d). SmolLM2 then reported 2.762 where its export had 2.694. I suspect its attention sinks, which enter the row predictor; that was not traced. I should have tried the real model first |
| Relay the audit's copy inside the site, as for training | Not built. It would halve the reserve. The first replica would have to keep its inputs for an auditor that may lag by several windows |
| Send weights instead of activations | Not built. It is cheaper for small models, and needs a worker to hold every stage |
| Refuse a run whose validation does not fit | Rejected. It would refuse every trial of a few steps |

**Fix.** With `compression.reserve_validation`, the layout first chooses the rank and the bits as before. It then lowers the forward bits until the ratio holds with
validation and its audits. If that would leave too few bits, it reserves one copy. If that would too, it reserves nothing. Both cases print the ratio that is reached.
A standard model may go down to the bits at which its boundaries together have the noise of seven at 1.4 bits, but not below 1 bit for audits, or 0.5 at all. For one copy it may
always lose a third of a bit. I first allowed that for audits too, which took a model of width 128 from +2.1% to +2.8% (`codec-unit-slope.md`).
Below 8x, those limits rise by the bits that the lower ratio adds. Without that, a tiny run at 4x with s = 8% trained with the bits of about 8x, and its forks to other ratios
differed from it by 1.5% (`test_changing_the_ratio_keeps_the_loss_within_one_percent`).
The loss of a large standard model with its reserve of 15% was not measured; the estimate for it rises by half. A subspace may lose an eighth of its bits.

Half of the existing 2% for repeated messages counts towards the audits, so `fenmark` keeps its bits and its losses. A subspace reserves only for periodic validation,
so that extending a run does not change its code.

**What remains.** At 8x, a standard model of 8 stages with s above about 1.2% misses the ratio if its validation is audited, and above about 2.5% in any case. One of the ratio,
the loss and the accuracy of the validation loss has to give there. A subspace misses it by the audit of its last validation if that is a large part of a short run.
A boundary with given `bits`, or with whole bits only, has no reserve beyond what its rank leaves.

**Decision.** That is a conflict of promises, and the requirements come before the manual. They promise the loss at 8x (B5), and name no validation traffic.
That validation counts towards the ratio is the manual's addition (P98). The other ways out each give a wrong result, where this one costs only time on the link:
fewer bits break B5, a coded validation reported 2.762 for a model of 2.694, and validating less than the user asked changes what the number means. So training
keeps its bits, its own messages still meet the ratio, and every report must give the ratio that the link sees.

**The reports, checked against the link's bytes.** `summary.json`, the progress line and `status` divide measured bytes, and were right. Four predictions were not:

| report | error | fix |
| --- | --- | --- |
| `plan`'s `ratio` and `output_ratio` | Omitted validation, so it said 8.0 in every such case | It counts validation, and its audit if the next stage has two replicas |
| The start line, with several ratios | Named the first boundary that misses its ratio | It names the one that misses it by most |
| The start line of a subspace | Omitted the last validation, as the budget does, and said nothing | It counts every validation |
| The start line of a fork | Spread the validation over the parent's steps too | It counts the fork's own steps |

Predictions are now rounded down, so that 7.996 is not printed as 8.00.

**Tests.** `test_validation_budget.py`, `test_standard_model_meets_its_ratio_with_validation_messages` and `LayoutTest.TheForwardBudgetIncludesValidation`.
