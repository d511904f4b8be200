# T50: A fork replaces the chat template of earlier steps

**Found by** an independent model's test.

**How it showed.** After a fork to chats with another template, exports of earlier steps had that template, also after a
rollback.

**Cause.** A run has one tokenizer record for all steps, and a fork's template was not compared with it.

**Fix.** Partial. A fork from chats to chats with another template is refused. A fork from plain text to chats still
replaces the template for all steps; that needs a record for each fork.

**Test.** `test_fork_between_chat_templates_is_refused`. `test_export_has_the_chat_template_of_its_step` is an expected
failure.
