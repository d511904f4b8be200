# T501: Parquet chats gained the tool argument `"content": null`

**Found by** an independent model's test of da3f1770. It took one row whose tool call had an argument named `content`.

**Cause.** A Parquet struct has the fields of all rows. `drop_nulls` kept a null `content` at every depth, although only messages need it.

**Fix.** It keeps that field only beside a `role`.

**Test.** `test_parquet_adds_no_argument_to_a_tool_call`.
