# H270: a lone replica went unaudited although reserves were reachable

## Problem

All replicas of a stage but one were killed, and the survivor then computed wrongly. In two of three runs, wrong steps were committed while three reserves fetched the state.

A replica that has been alone may commit up to 16 steps ahead of a joiner. The leader ignored that exemption while it saw a reserve, but a reserve that returns is no longer one.
So a survivor that had learned of the loss before the reserves kept it. A worker that had withdrawn for its link could return in the same way.

## Options

| option | outcome |
| --- | --- |
| The leader remembers that it has seen a reserve | A new leader would not know |
| The replica does not count itself as alone while a reserve or a lagging worker of its stage is reachable | Not enough: the loss of most neighbours can make the reserves unreachable for a moment |
| **The same, and unreachable reserves count too** | Chosen. If they are gone for good, the replica commits alone as before, and then waits for a joiner's audit instead of running ahead of it |

`LastReplicaTest` pauses the reserves beyond the peer timeout, and fails without the change. Its shorter pause passes either way, so no test shows the first form of the race.
