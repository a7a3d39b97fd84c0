# Test of large responses and quorum counting

Model-made, by a tester that wrote none of the code. It covers [large responses](../design/large-responses.md), the classes that count quorums, and
the tests that changed with them or went with protocol version 3. No run showed part of a write. Two causes of needless errors were found and fixed.

## Finds

**A count failed beside updates of an unselected column while a replica was down.** The guarantees say that it succeeds at any rate of such writes.
Three nodes held 300,000 rows that were inserted with a null column while one node was down. A writer set that column in random rows, up to 100 times a second.

| Nodes | Counts that got `Invalid` |
|---|---|
| Before the fix | 6 of 6 |
| Before the fix, with all replicas up | 0 of 6 |
| 052ba24f | 0 of 6 |
| After the fix | 0 of 6 |

With a replica down, reads sum the hashes of old tombstones instead of returning them. That sum is part of a segment's digest, and covers all columns. Each update replaced a tombstone, and so changed it.

| Option | Verdict |
|---|---|
| Leave the sum out of the digest | Not exact: a delayed write and its delayed delete would cancel out |
| Never hash in bound reads | Less code, but every large count would read all unrepaired tombstones twice during an outage |
| Leave unselected columns out of the sum | Replicas of 052ba24f compute it too, and ordinary reads need those columns in it |
| Stop hashing once a segment's sum has changed | Built. It costs one pass, and only in this case |

**During a move, a bound read could end without one of its replicas.** A hedge can add the leaving replica to those of the first read, although the two retained ones are a quorum.
A later read ended at that quorum, and the response started over. In the simulator a replica that was slow in every other read made the count fail. On real nodes 20 counts beside a stalling replica
all succeeded, so this is a lead only. A bound read now has a `QuorumPolicy` of its own, which needs all of its replicas, and `QuorumTracker` no longer excludes any.

`LargeResponseTest` has a scenario for each, which failed before its fix.

## Runs on real nodes

The fault runs had four nodes, a partition of 290,000 rows and a grace period of 5 s, and lasted 200 s each. Nodes were killed, paused, cut off, rolled back to an old disk and decommissioned.
Writes changed distant rows and a static column, or inserted a pair of rows that a TTL, row deletes or range deletes removed. Counts, scans, `IN`, filtered and reversed reads ran at ONE, QUORUM and ALL.
The checker required whole writes, and above ONE also the latest acknowledged or returned version.

| Run | Responses | Wrong |
|---|---|---|
| Faults, before the fixes | 425 | 0 |
| Faults, after the fixes, with two nodes of 052ba24f | 504 | 0 |
| The same workload for 45 s with `cql.allow_partial_writes_in_large_results`, to test the checker | | 10 |
| 150,000 range tombstones, with range deletes at either end | 12 | 0 |
| 308,000 unrepaired tombstones and a replica down, with fast writes to one segment or to unselected columns | 15 | 0 |
| At ONE through a node that had missed writes, then beside `ALTER TABLE` and `TRUNCATE` | 29 | 0 |

`QuorumPolicy`, `QuorumTracker`, `PeerHealth` and `ReplicaEligibility` were compared with the code that they replaced, by reading. No request is decided differently.

## Changed tests

| Test | Verdict |
|---|---|
| The two former expected failures in `PagingTest` | `InMemoryDataService` now refuses the very reads that tore them, so they show only that the cursor passes and renews its binding. That is honest, because `LargeResponseTest` holds the real binding: each of its four rules was removed again, and caught |
| `countsBesideWritesAtTheHeadWhileRepairOmitsEarlierDeletes` | Its replacement was weaker: it passes even if bound reads omit different tombstones. `needsNoFurtherReadBecauseRepairPassesEarlierDeletes` was added, and fails then |
| `readsEachPageAtItsOwnMoment` | Asserts the documented limit exactly |
| `RowDigestTest`, `selectsInexactKeysWhileOtherColumnsAreUpdated` | As strict |
| `RestoreDuringUpgradeTest` | Was the only test of `DeletionMigrator`. `RestoreTest` now covers it after an abandoned restore |
| `MixedReleaseSnapshotTest` | Was the only test in which the command replaces a damaged file. `SnapshotTest` now does that. `SnapshotTest` and the snapshot scenarios already cover its other cases |
| The other deleted tests | Applied only to version 3 |

## Open leads

- A replica of 052ba24f reports no incarnation. The simulator later showed part of a write at ONE beside such a replica, and none at QUORUM. That is [fixed](../design/large-responses.md#the-design).
- A coordinator may know no watermark for a range that has just moved. The binding's rule for purges would then spend a further pass. Found by reading.
- When range tombstones exceed a replica's memory, `TombstoneWindow` ends a read whatever its work limit. Such a segment cannot grow, so range deletes within it could exhaust the passes. Found by reading.
- A response that takes longer than the table's grace period fails in every pass. Only the failure is documented, not that it repeats.
