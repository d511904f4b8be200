# H12: A replica whose messages cannot be decoded is never blamed

**Found by** an independent model's test.

**How it showed.** Undecodable payloads ended the run at the sixth dispute, and wrong checksums stalled it.

**Cause.** Such a microbatch never completes, so it is never a sample, and a refusal says nothing about who damaged the message.

**Fix.** A replica that computes a refused message again decodes it itself. If that fails, it has contradicted itself, and excludes itself. Damage in transit and a single
transient error blame nobody, and a step without refusals pays nothing. Validation messages (H9) and a receiver that decodes wrongly are not covered.

**Test.** `test_replica_that_contradicts_itself_is_excluded[message_bit]` and `[checksum_bit]`.
