# A72: A recovered network regains its roles late

**Found by** the simulator.

**How it showed.** After other fixes had changed the traffic, a machine still counted as slow 15 s after its network had recovered.

**Cause.** Five peers' probes had timed out and shrunk. Each grew again only after a pause of a second, although its echo took a millisecond.

**Fix.** No pause follows an echo within 32 ms.

**Test.** `SlowNetworkTest.TheMachineLosesItsRolesAndRegainsThem`, unchanged.
