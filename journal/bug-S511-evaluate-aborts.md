# S511: `evaluate` aborted on a recorded configuration that it could not read

**Found by** a model, by accident: a `resolved_config.toml` with an unknown setting gave a corrupted heap instead of an error.

**Cause.** A bug of GCC 12.2. In `Config{.data = Read()}`, it destroys the omitted member `definition` twice if `Read` throws. A ten-line program shows that under AddressSanitizer;
naming `.definition`, or calling `Read` in an earlier statement, avoids it.

**Fix.** The call is a statement of its own there, and in the three other initializers of a `Config` that call a function which reads files or settings. The initializers of the structures
that contain a `Config` or a `RunDefinition` have no such call after an omitted one. Other aggregates were not searched.

**Test.** `test_evaluate_names_an_unknown_setting_of_the_recorded_configuration`.
