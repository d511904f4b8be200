# L5: The ratio omits a standard model's validation messages

**Found by** an independent model's test.

**How it showed.** `launch` reported 8.23, and the link's bytes gave 5.35.

**Cause.** Those messages are bf16. No report counted them, and the layout reserves nothing for them.

**Fix.** Partial. `train`, `launch` and `status` count them. The configured ratio is still not met with them. Two ways to meet it
were considered, and neither was built. Sending them through the codec would make the validation loss differ from the export's.
A reserve would leave the finder's run under 1 bit per value, and would make the weights depend on how often a run validates.

**Test.** `test_reported_ratio_counts_validation_messages`. `test_standard_model_meets_its_ratio_with_validation_messages` is an
expected failure.
