# A505: Ctrl-C did not end a stalled `train`

An independent model's tests found it.

**How it showed.** With a commit interval above 1, `train` ignored the first SIGINT while it waited for its bucket, and a second one dropped the computed steps.

**Cause.** Only the end of a step read the flag.

**Fix.** If the step has not ended four steps' time and 10 s after the signal, `InterruptHandler` commits the computed steps on its own thread, as SIGTERM does, and ends the process. That covers any stall of a step.

**Test.** `test_an_interrupt_saves_the_computed_steps_of_a_stalled_trainer`.

**Cost.** One thread, which wakes ten times a second. Such a stop writes no `summary.json`.
