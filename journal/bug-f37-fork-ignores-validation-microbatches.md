# F37: A fork ignores validation_microbatches

**Found by** an independent model's test.

**How it showed.** A fork that kept the data ignored `--set training.validation_microbatches`, and one with `--set training.int8_version=1` ignored that. The command then never matched its own fork.

**Cause.** `ResolveDefinition` inherits the first setting when a configuration names no data, and every fork overwrites the second.

**Fix.** The fork takes the number of microbatches, or is refused if it has no validation data. The retired int8 version is refused.

**Test.** `test_a_fork_with_inherited_data_takes_or_refuses_each_override`.

**Further cases (F37).** The same rule applies if `--set` changes part of the inherited data, and to a file's value that a fork has replaced or cannot take.
