# Test of the clock check beside uncertain peers

A model that wrote none of the code tested commits c32ac12e and a7e847ac on real processes. It found no wrong answer and no lost write.

## What was tried

Twenty clients wrote and read through three nodes, with TTLs of 0, 4 and 8 s, with and without their own timestamps. One node was paused with its clocks for 9 s, again and again.
Its peers were paused with it, or one was killed and the other paused. The checker refused an expired, a missing, an overwritten or a refused value, and any `Invalid`.

| Cluster | Pauses | Answered requests | Result |
|---|---|---|---|
| The new build | 6 | 95,768 | No violation |
| The same, with clocks that keep running | 4 | 82,081 | No violation |
| 052ba24f, as a control | 3 | | 18 expired values and 6 missing ones |
| One node of 052ba24f and two new ones | 4 | 88,593 | 1 expired value, when all three were paused. The fix needs every node upgraded, as the changelog says |
| The build with the [check at the replicas](../design/ttl-clock-check.md) | 6 | 86,899 | No violation |
| That build beside one node of 052ba24f, with no peer paused | 4 | 80,558 | No violation |

## Leads

- With one node down and another just resumed, no read of a TTL value was refused for the clock. The slowest request took 0.23 s.
- A read asks for a clock report if one replica gave no time, even if another did. That costs a round trip while a replica's clock is uncertain, and was left.
- No test used `replica.clock`, the question of protocol version 4. `ReplicaClockCheckTest` now does.

The two commits' changes to existing tests rename a dropped message and complete a forged response. They are as strict as before.

Not tried: clusters of more than three nodes, and a pause during a partition.
