# T24: `prepare` drops text at its cuts

**Found by** a model's review.

**How it showed.** With a `tokenizer.json` that merges across spaces, a long document lost text after cuts.

**Cause.** A continuation was encoded after the letter `a`, and as many tokens were dropped as that letter has, even if it had merged with the text.

**Fix.** The 256 bytes on each side of a cut are encoded together, and the cut moves to the next boundary of their tokens. The context is the real text before the cut, and its tokens are dropped only if they are a prefix of the result. A context that merges with nothing would have kept the text, but not the library's IDs. It costs encoding about 4% more text.

**Test.** `test_cuts_in_long_documents_change_no_token`.
