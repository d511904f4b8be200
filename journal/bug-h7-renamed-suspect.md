# H7: A suspect's machine commits alone under another name

**Found by** an independent model's test.

**How it showed.** A suspect restarted with a new `--name` while its opponent was down, and committed 50 wrong steps.

**Cause.** A suspicion had no machine ID, and a leader knew only the machines of workers that it had seen.

**Fix.** A suspicion stores its machines, and applies to all workers there. The machine of an excluded worker also needs an audit for as long as another machine can give one.
Without `--machine`, a reboot together with a new name still looks like a new machine.

**Test.** `DisputeTest.ASuspectsMachineCommitsNothingUnderAnotherName`.
