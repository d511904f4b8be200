# T500: `prepare` marked the wrong tokens as answers

**Found by** an independent model's test of da3f1770, with templates that render the last answer differently and have no `{% generation %}` blocks. With plain-text roles, the user's later turns were marked.
With `<tool_call>` as a special token, a call's name and arguments were not.

**Cause.** `find_end` guessed that the next special token ends the turn.

**Fix.** It compares the text with the answer's rendering as the last message. The two may differ in their beginning, such as the reasoning, and in their final special tokens. Any other difference is a bad line.

**Test.** `test_rewritten_answers_have_the_masks_of_generation_blocks` compares three such templates with the same ones with blocks.

**Wrong guess.** The first version refused templates that shorten the reasoning in the middle, and empty answers, which had worked. An independent model's test found that. They now end at the token that also ends the earlier turns.
