# F51: A return to earlier data options is ignored

**Found by** an independent model's test.

**How it showed.** Workers ran `--fork-at 10 --set data.train=` A, then B, then A. The third start trained on B.

**Cause.** `RepeatsReplacedArguments` compared no data, as in F52.

**Fix.** It calls `RequestsOtherData`. The worker of stage 0 refuses the command, and names `--revert data`.

**Test.** `test_return_to_earlier_data_options_is_not_ignored`.
