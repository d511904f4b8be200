# S405: printed commands failed, and control characters reached the terminal

**Found by** an independent model's tests of 074dfce0.

| how it showed | cause | fix |
| --- | --- | --- |
| The advice after a second divergence was refused for lack of `--force` | It repeated an earlier fork | The rate is halved until the fork is new. Printing `--force` was rejected, because that also overrides the check for absent workers |
| A worker that refused its arguments named its own address, and exited | The command was written for paused workers | It also names the `--join` addresses and those of the stored roster, four at most |
| The command of a refused rollback lacked the caller's `--force` and `--dry-run`, so a trial became a fork | It was built from the target alone | It keeps both |
| Paths after `farpipe pin` and `--tokenizer`, and an IPv6 address in the advice to roll back, were unquoted | They were formatted by hand | `FormatShellCommand` writes them, as it does every `fork` command |
| A path or a peer's text could clear the screen | Nothing escaped it | The log, the worker's console, the usage errors and the results with such text pass `EscapeControlCharacters` |

An escaped path would no longer run, so a command has `"$(printf '\033')"` for such a byte. `$'\x1b'` is shorter, but dash does not know it.
Newlines and tabs stay as they are, and so does the text that `generate` samples.

**Tests.** `test_reports_and_advice.py` runs the commands with `sh`. The quoting of the `pin`, `--tokenizer` and IPv6 texts has no test of its own.
