# F86: One of two data options

**Found by** an independent model's test.

**How it showed.** Dropping one of two `--set data.*` options beside a leftover `--fork-at` rolls back.

**Cause.** `DropsDataArguments` required that no data option remains.

**Fix.** It accepts any proper subset of the recorded options, if the file names an earlier run's data.

**Test.** `test_dropping_one_of_two_data_options_does_not_roll_back`.
