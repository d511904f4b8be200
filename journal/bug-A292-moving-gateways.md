# A292: the gateways moved when the reserves formed

On 192 machines, steps 5 and 6 took up to 12 s instead of 3. Gateways preferred reserves, and the reserves form one by one in those steps. So each gateway moved, probably several times, to a worker without
connections. The simulator has no slow start and shows no such step, so only machines could test that.

| option | outcome |
| --- | --- |
| Open the new gateways' connections before the move | Not built. It needs padding on the link, and a time of the move that all workers agree on |
| Ignore the reserves | Not tried by itself. A gateway with a share would relay 70 Mbit/s on the core that computes |
| **Choose the gateways by name alone, and let the coordinator count them as workers with a role** | Kept. Shares then avoid them, so they tend to become reserves without moving |

Seconds between commits on 192 Zen 4 machines, in alternating runs:

| build | steps 2 to 4 | 5 | 6 | mean of 7 to 12 |
| --- | --- | --- | --- | --- |
| Before | 5.3, 5.5, 4.8 | 6.1 | 7.9 | 4.4 |
| After | 4.6, 5.1, 4.4 | 4.4 | 4.5 | 3.6 |
| Before, beside a machine with a failing network | 8.7, 5.0, 4.2 | 8.4 | 10.1 | |

**That is one clean pair.** The second run of the new build had the failing machine too, committed its first step after 57 s, and met the planned loss of a site in step 5.
The traces do not record the gateways, so the mechanism is inferred from this comparison.
