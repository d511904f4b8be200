# A status that is right during trouble

The page of 0.1.0 was right only while nothing was wrong. It decided in JavaScript what was abnormal, so `status`, Prometheus and `launch` knew nothing of it.

| problem | cause | change |
| --- | --- | --- |
| "Stalled" while the other sites committed | The client kept the first worker that answered | It asks the workers that the first cannot reach, unless that one advances with at least half of them. The first version stopped at any side that advanced; a screenshot then showed a site that holds every stage blaming the two others |
| A finished run was "Offline" | The server exits between two polls | It waits up to 4 s for an open page to fetch the end. A web worker drives the polls, because browsers throttle a hidden page's timers. A long poll would also work, but needs requests that outlive their handler |
| Stragglers missed, and half-speed machines marked | Speed was relative to the stage's fastest | Each worker compares its jobs with its own mean, by stage and kind, over windows of 1 s. The median of 5 windows decides, with hysteresis between 65% and 80%. The baseline does not learn while the worker is slow. The first version took the first jobs of a newly hosted stage as usual, which can hide a slowdown; scaling them by the speed of one window turned a brief slowdown into a lasting mark; a kind now counts after three windows at the usual speed |
| An idle stage was highlighted | The slowest stage always was | The busiest stage or link is, if it is in use for 60% of a step |
| Millions of tokens per second | Each step was divided by its own gap | A point spans at least 1 s and ends with a burst |
| "Time left" hours off | The mean included the stall | Intervals beyond four times the median are left out |
| `stop` named healthy workers | It listed who was unreachable after the others had obeyed | It lists who was unreachable before |
| A paused launcher read as `not_running` | Timeouts and refusals were one error | A timeout is `unresponsive` |

The worker now derives all alerts, and sends them as the JSON of `status --json`. That also makes `status` and `stop` independent of the protocol version.
A worker floods its relative speed and its disk error in its link-state record, so `launch` can poll for alerts without causing traffic between workers.

Refusing a model of 2.6 trillion parameters took 11 s in `launch` while it built the stages for an exact estimate. A lower bound from the parameter count now comes first.
