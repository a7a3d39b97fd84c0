# Test of the exclusion of absent replicas

Model-made, on real processes, by a tester who wrote none of that code. Partitions were made in network namespaces.

## Find

| Case | Before | After |
|---|---|---|
| [A rebuilt replica accepts a coordinator that lacks an exclusion](../bugs/disk-proofs/exclusion-unenforced-after-rebuild.md) | QUORUM reads missed all 3 acknowledged writes of two runs | No such write was acknowledged in two runs |

It needs a proxy that loses single messages, and two restores of one node. The first version of the script missed the window of under a second. Without the lost messages, no write was acknowledged.

## What held

Six nodes served registers, unique rows, deletes, scans, counters and conditional writes at QUORUM, `SERIAL` reads, and writes at ALL that were read at ONE. Every node coordinated, the excluded ones too.
Before each outage one rack missed the writes of the other two. No answer was wrong in 226,000 operations.

| Test | Runs |
|---|---|
| A rack is killed, paused or cut off. Another node gets an image from before or after the exclusion, with or without its marker, or is replaced | 7 with factor 3, 4 with factor 5 |
| In three of those, the excluded rack reaches only that node while it covers the others. In one, two survivors reboot together | |
| In those without a kill, the rack returns, and another is cut off up to 3 s later | |
| During an exclusion: a join, two reboots, an image from before the join, and a decommission | 1 |
| During an exclusion: a replacement, a new keyspace and a reboot; then the replacement and the removal of the excluded nodes | 1 |
| All nodes lose power, one stays down, and one has an old image | 1 |
| The same with two nodes of 052ba24f, then their upgrade, an exclusion and a reboot | 1 |

One run with factor 5 restored its image before the status reported the coverage. Those ranges waited for the excluded rack, as documented.
After the power loss, a range whose two running replicas included the old image refused ONE too.

## Changed tests

| Change | Verdict |
|---|---|
| The check of an outage waits for a rebooted acceptor's vote | It matches the promise of one reboot at a time, and adds an assertion. `ReplicaExclusionTest` still reboots two nodes together |
| `assignsNoTimestampFromAShortJump` | As strict. The statement now lacks a timestamp, and the test names its error |
| `WrongClockTest` | As strict. Its value now expires by the wrong time, so an answer would be wrong |
| `namesTimeoutOfTtlWriteThatGetsNoPeerTime` | As strict. ONE keeps the old assertion, and QUORUM keeps the time limit |
| `stepAllClocks` skips starting nodes | It hides no broken promise. In seed 2037 of `OLD_DISKS` all six clocks were wrong, and two nodes started with that time. The checker's bound holds for one wrong clock. The guarantees now name the restart |

## Open leads

- A fenced acceptor confirms an exclusion if it shares *any* range with the asking node. Block damage can hit only another range, so both may have lost data within the fault model. A wrong
  confirmation also needs a node that acknowledges writes without learning of the inclusion. The simulator later [reproduced it](../bugs/disk-proofs/exclusion-confirmed-by-old-acceptor.md).
- `tutti status` called a rebuild "stalled" while it only waited for an excluded peer. Since commit f33705a9 that wait is no transfer, which `ReplicaExclusionTest` now checks.
- Frozen clocks, block damage and late read repairs were read and left to the simulator's scenarios. No real process was given those faults during an exclusion.
