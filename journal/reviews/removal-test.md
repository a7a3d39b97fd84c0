# Test of removals, replacements and the handover

Model-made, on real processes, by a tester who wrote none of that code. Partitions were made in network namespaces.

## Finds

All are fixed. [The design entry](../design/declaring-a-node-dead.md) has the causes.

| Case | Before | After |
|---|---|---|
| The only replica is replaced, and the factor is raised before it returns | 107 of 107 QUORUM writes not handed over, and success reported | 0 of 107 |
| Both of two replicas are cut off, replaced, and return | 131 of 131, and success reported | 0 of 19 |
| The second holder is replaced through a seed of 052ba24f | 144 of 144 QUORUM writes lost, without an option or a warning | The replacement waits for an upgraded seed |
| A handover with writes at the end of a grace period of 30 s | 33 s; 955 of 7,719 partitions saved, the others reported | 4 s; 3,475 of 7,024 saved, the others reported |

## What held

| Test | Result |
|---|---|
| About 6,000 writes on both sides of a partition, with collections, static columns, TTLs and all kinds of deletes, compared with a reference table. Three runs: a removal; a replacement with a join and kills; a new shard count in a cluster with two nodes of 052ba24f | No partition differed |
| Partitions of 4 to 31 MiB, and one of 40 MiB | All handed over but the last, which was reported |
| Deletes, compactions, `TRUNCATE`, and a dropped table and column before the handover | No row returned, no batch was partial, and each missing write was reported |
| The node's volume is full; a join waits for the node before its removal | 0 of 1,040 and 0 of 223 writes missing |
| Two simultaneous replacements through different seeds | One admitted |
| Three exclusions under load, with kills and pauses | 34,522 partitions and 32,955 QUORUM reads, none wrong |

## The changed fault tests

- `TrustDiskTest` and `MetadataRecoveryTest` only pass the new options, and keep their assertions on rows.
- `MembershipTest.refusesRemovedNodeThatRestarts` no longer checked that the message names the remedy. `HandoverTest` now does.
- The two tests of a node that stops while it is cut off, and `keepsWriteAtOneAfterLossOfItsDisk`, were expected failures of
  what no design can do. Their successors assert the documented behaviour.
- The simulator's checker excuses fewer writes than before, and its recovery phase also waits for every handover.

## Open

- A partition whose writes exceed 32 MiB, and the running original of a copied directory, still hand nothing over. Both say so.
- A replacement that itself runs 052ba24f is unchecked at a seed of that release.
- A disk that is replaced during an upgrade has no record of being a last replica, so the keyspace's present factor decides.
  A replica whose peers were all damaged has none either.
- In the simulator, a response just after the node's restart can be lost, which delays the handover by its call timeout of 15 s.
- The simulator's checker believes the partitions that a node reports. Its random faults never lose a last replica.
- Not run on real processes: certificates, `tutti clear-data-loss`, copied directories, and full disks at the receivers.
