# F115: Options that name the data of a replaced live fork are ignored

**Found by** an independent model's test.

**How it showed.** `farpipe fork --fork-at 10` was run with data B, and then with data C. The stopped workers were started with
`--fork-at 10 --set data.train=B`. They went on training on C, with no fork and no error. With learning rates instead of data, they are refused.

**Cause.** The loop of `DescribeReplacedLiveFork` (src/fork/run_selection.cc) selects runs by `MatchesForkArguments`, which ignores the data. The newest fork
has the same step, so `index + 1 == history.size()` accepts the command although `has_current_values` is false.

**Fix.** The newest fork accepts the command only if it has the command's data too. Otherwise the command is refused, as in F98.

**Test.** `test_options_of_a_replaced_live_fork_are_not_ignored`.
