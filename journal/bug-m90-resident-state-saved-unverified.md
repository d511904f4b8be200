# M90: A state that is damaged in memory counts as a verified mirror

**Found by** an independent model's test.

**How it showed.** One bit of the final state flipped in one replica's memory after its digest was computed. The workers exited 0 with "The final step
is in each of the sites east, west". That site's checkpoint was damaged, so releasing the other site loses the final step.

**Cause.** `CheckpointWriter::AppendBlock` hashes only received states, and `CheckpointManager::OnWriteEnded` marks a resident one as verified too. No
later step audits the final state.

**Fix.** The writer hashes every state as it writes it, and a file with another digest never gets its name. A worker whose own state has changed
excludes itself, so another worker of its site takes the copy. `train` exits with an error. Cost: one XXH3 pass per checkpoint, on the disk's thread.

**Test.** `test_site_that_the_last_line_names_can_export_the_final_step`.
