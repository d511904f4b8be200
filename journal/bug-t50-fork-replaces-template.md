# T50: A fork replaces the chat template of earlier steps

**Found by** an independent model's test.

**How it showed.** After a fork to chats with another template, exports of earlier steps had that template, also after a
rollback.

**Cause.** A run has one tokenizer record for all steps, and a fork's template was not compared with it.

**Fix.** The record keeps a version of the settings for each run that changed them. A fork extends its parent's version,
and `export` and `generate` select the version of the run that computed the step. Each version costs one more copy of the
tokenizer. Only the copy with a checksum has them, so after damage to that file all steps get the newest settings.
A fork from chats to chats with another template is refused.

**Test.** `test_export_has_the_chat_template_of_its_step` and `test_fork_between_chat_templates_is_refused`.
