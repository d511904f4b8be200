# H271: `verify` rejected a correct run for the effects of an excluded worker

**Found by** independent models' tests, in three forms:

- A cut-off minority replays with a faulty machine. The partition ends, that machine is excluded, and nobody repeats its partner's wrong states.
- A worker with a wrong state encodes with another codec version, and nobody uses its messages.
- A lagging worker decodes a faulty worker's validation messages after the step has committed without them.

**Cause.** A difference was excused only if its step was computed again after the exclusion, or if no sound worker had touched the other result. The logs did not say what a commit had used.

**Fix.** They now do: an `update` logs the sum of its gradients' digests, and the last stage logs each validation loss. `ResultLineage` links every message, gradient and state to the inputs that its
process held. A result is refuted, and its difference is a note, only if both of these hold:

1. Each computation of it involved an excluded worker.
2. The committed states of its step, and for a validation message the committed loss, follow from results that involved none.

A result that a sound worker computed from the committed inputs is therefore never refuted. That is what the [undone attempt](bug-H14-verify-rejects-a-correct-run.md) lacked.
A codec version counts only through its messages. The simulator's checker keeps the strict rule.

**A wrong guess.** Those two rules passed every constructed test, but failed 7 of 8 simulated partitions: the faulty worker had contributed to the replayed step, while it was still sound.
So its results from before it logged the commit count as anyone's, once a replay of it has contradicted a sound worker on sound inputs. Without such a witness, the replay may have been the right one.

**Checks.** Of 60 simulated partitions, 54 had a wrong state, and none is rejected now. The tester's fuzzer ran 93 schedules on real workers, among them the seeds that had broken the first attempt.
Of the 23 corrupt runs that the old rule rejected, 22 still are, and the other is of the last kind below. The one correct run that it rejected now passes.

**Cost.** 44 bytes per `update` event. For a step of 8,192 microbatches, `verify` took 61 MiB and 1.3 s of CPU time instead of 38 MiB and 0.9 s.

**Limits.** These correct runs are still rejected, because a corrupt one has the same logs:

- Those of earlier releases, except for the codec version.
- The excluded worker contributed to the commit of the step, and its events are missing, or it was wrong in that step before it logged the commit, or its replay has no witness.
- The faulty worker was never excluded.

A run that an earlier, uncontradicted step has corrupted now passes if its only difference is refuted. It was rejected by chance, as a correct run would have been. The note names the step since which that worker contributed.

**Tests.** `AbandonedReplayTest`, `ResultLineageTest`, `ResultLineageFaultTest`, which has each fault on both sides of the commit, and `test_only_a_replay_with_a_faulty_workers_inputs_is_no_violation`.
