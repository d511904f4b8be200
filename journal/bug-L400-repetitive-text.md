# L400: Compression slows the memorization of repetitive text

**Found by** an independent model's test. It is still open.

**How it showed.** On random lines from a pool of 1,000, the defaults ended 12 to 45% above uncompressed bf16, without a notice.

All runs below are of commit 31e75ae4, with the finder's set-up: byte tokens, 4 stages, a feed-forward layer of twice the width, Muon, and 600 steps of 2,048 tokens.
A cell lists the gaps of seeds 1 to 3, as far as they ran. The mixtures interleave blocks of 256 bytes of those lines with Python's standard library, in training and in validation.

| share of repetitive text | width 64 | width 128 | width 256 | width 512 |
| --- | --- | --- | --- | --- |
| None | +1.5, +1.1, +1.6% | | | |
| 10% | +1.7, +1.8, +2.9% | +0.3, +0.5% | +0.6% | |
| 50% | +1.6, **+4.0, +3.2%** | +1.2, **+3.8%** | **+4.9%** | |
| All | **+14.1, +13.8, +14.0%** | **+30.4, +33.5%** | +2.3% | **+3.1%** |
| All: the uncompressed loss | 0.92 | 0.30 | 0.21 | 0.19 |

**Cause.** The gap is large while the model is still memorizing, and small once it is near the text's entropy. There the loss follows the capacity, and 2 bits per value
of the width cannot carry both enough axes and enough precision. That is an inference from the next table, not a proof.

| variant | width 64 | width 128 |
| --- | --- | --- |
| The defaults: half the width | +14.1, +13.8, +14.0% | +30.4, +33.5% |
| 1/4 of the width, with more bits | +21.4, +20.4% | |
| 5/16 | | +33.2, +27.3% |
| 3/8 | +16.9, +13.3, +13.5% | +32.9, +31.2% |
| 5/8, with fewer bits | +20.3, +20.2, +19.3% | |
| Error diffusion | +13.7, +14.8, +14.4% | +29.7, +32.3% |
| Anchors of the other rank: half the width; all of it | +16.9, +13.3% | +43.9, +42.6% |
| The anchors' rate at 0.003; 0.02; 0.3, instead of 0.1 | +19.5, +23.1%; +16.9, +19.9%; +22.6, +20.5% | |
| A fixed projector; ten times its rate | +13.6, +13.2, +15.5%; +16.6, +15.3, +14.9% | |
| A projector that follows the principal axes throughout | +31.8, +32.0% | |
| Coordinate axes; no axis weights | +15.9, +15.3%; +12.8, +13.8% | |
| Half the learning rate; twice, against the same reference | +29.3, +27.2%; +17.1, +17.1% | |

These variants exceed the byte budget, and bound what a better code could gain:

| variant | width 64 | width 128 |
| --- | --- | --- |
| Half the width at 3.875 bits, as if headers and synchronization were free | +10.5, +6.8% | |
| Half the width, 3.7 bits forward and 6 backward | +10.2, +7.5, +8.8% | +18.4, +17.0% |
| Half the width, 6 bits forward and 3.8 backward | +7.2, +6.1, +7.4% | +8.9, +10.1% |
| In bf16: half the width; 5/8; 3/4 | +7.3, +6.1, +6.5%; +5.6, +2.8%; +2.5, -0.9% | |
| A ratio of 4; of 2 | +3.5, +1.2%; -1.6, -5.0% | +11.1, +15.8% |

**Decision.** The defaults stay. No rank is clearly better than theirs, so choosing the rank from a calibration has nothing to select. Even without any rounding, width 64 needs about
3/4 of its axes, and at 8x the rounding already costs 20% at 5/8. Giving the receiver more capacity, such as anchors for n-grams, would change the model and its export, and was not tried.

**Test.** `test_repetitive_text_loses_at_most_three_percent` is expected to fail, with +25% on generated text.
