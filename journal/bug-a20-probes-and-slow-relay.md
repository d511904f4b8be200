# A20: probes saturated a slow network, and a slow worker stayed a relay

**Found by** an independent model's test.

**Symptom.** At 600 kbit/s nothing committed for 130 s. A slow relay cut the commit rate tenfold, although fast ones existed.

**Cause.** A probe had 480 kB whatever had become of the previous one. The cost of a hop depended only on its sites.

**Fix.** Each timeout divides the size of the probes to that peer by 8, and an early echo restores it. A hop from a worker with a
slow network costs as much as one between sites.

**Tests.** `SlowSiteNetworkTest.ProbesLeaveMostOfAVerySlowNetworkFree`, `MembershipTest.ARouteAvoidsARelayWithASlowNetwork`.
