# M510: restarted workers counted a damaged archive as a site

**Found by** an independent model's test of the end of a run. One site was erased, and a bit of the archived final step was flipped. The other site's workers restarted and exited with 0.

**Cause.** The archive's completeness came from its listing. Only the process that had uploaded a state had read it back.

**Fix.** At the end of the run, a worker reads back its own stages of the final step, the pins and the origins, if they were archived before its start (`ArchiveWriter::MarkDamagedStates`).
It marks a damaged state as a restore does, so the step is incomplete until it has been uploaded again.

**Cost.** Each holder downloads those states once per start that reaches the end. A worker does not read the other stages, so only the exits of all workers cover a step. The archived commits are not read again.

**Test.** `test_restarted_workers_repair_a_damaged_final_step_before_they_exit`.
