# L6: Unmeasured settings give no notice

**Found by** an independent model's test.

**How it showed.** `backward_bits = 0.25` lost 45%, and `anchors = false` 7%, without a notice. The 1.3B job had none either.

**Cause.** The estimate read only the quantizers and the ratio.

**Fix.** A run counts as measured only if its layout and the codec's rates equal the defaults for its ratios and its method, and its
width is between 64 and 576. That covers settings that are added later. `plan` has no estimate for other runs.

**Test.** `test_unmeasured_backward_bits_give_a_notice` and `LossEstimateTest.DoesNotExtrapolate`.
