# T33: `low_freq_factor = 0` gives an export that cannot be loaded

**Found by** an independent model's test.

**How it showed.** transformers raised `ZeroDivisionError`.

**Cause.** It divides by that factor, and farpipe's equivalent formula does not.

**Fix.** The export has 1e-12 instead, which changes the frequencies by less than fp32 resolves. Refusing 0 would have locked out stored runs.

**Test.** `test_export_with_a_low_frequency_factor_of_zero_loads`.
