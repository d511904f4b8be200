# A29: A late move of a microbatch stalled a step for 2 s

**Found by** the simulator: `SpreadClusterTest` predicted 0.84 s for a step of 0.51 s, because one of six timed steps took 2.58 s.

**Cause.** A microbatch moved to a replica just before that replica completed the total from the earlier plan's shards. A
replica with the total encoded and merged nothing more, so the new trees waited for its sum until `kMinTreeWait` had passed.
The first guesses, the choice of standby sites and a message lost with an idle session, were wrong.

**Fix.** Such a replica reports that it blocks the tree, and the leader lets the others fetch the total at once. Producing the
missing sum on demand did not work, because a replica releases its accumulator when it has the total.

**Test.** `SpreadClusterTest.PredictsTheProtocolsStep/2`, unchanged.
