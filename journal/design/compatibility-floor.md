# One compatibility floor

## Problem

Commit 052ba24f spoke internode protocol versions 3 and 4. Ten classes each had a private constant equal to 4, and 13 source files
named the commit b18cc03. The workarounds were not small: `tutti snapshot` verified and filtered the files of old nodes itself, a
restore created a role in three steps, and the guard against paused clocks had a mode for peers without a clock method. Every
new feature would have had to work at both versions, and no test ran a real old node.

## Options

| Option | Result |
|---|---|
| Keep version 3 | About 450 lines of main source and two test classes stay, and each new message needs two fallbacks |
| Refuse every directory whose metadata is at version 3 | Simple, but stored data must open in every later release |
| **Refuse version 3 on the wire, and read a stored member's version as at least 4** | Chosen. An older cluster stops, upgrades and starts. Its first start needs no epoch, so it needs no acceptor |

`ClusterFeature` replaces the constants. A feature names the version that enables it, and `ArchitectureTest` keeps request
handling from comparing versions.

A node of 052ba24f that still runs at version 3 connects, because its handshake offers version 4. It can compute another
checkpoint from the same log entry. The hash in each decision reveals that, and the node then fetches the checkpoint. The
changelog asks for version 4 before a rolling upgrade, so this is only a second line of defence.

## Raising the floor to version 5

Version 6 carries the fixes of batches, counters and conditional writes, and the floor rose to e44a114f with it. The 19 features of version 5
went with their fallbacks, as did the writer of sorted files of version 2 and the tests of mixed clusters of versions 4 and 5.
A stored member now counts as having offered version 5, so an older directory gets its internal tables at its first start.
`idleNanos`, `acceptsEmptyPages`, `allowsLoggedBatches` and `cluster.admitReplacement` stay, because e44a114f requires or calls them.
`BootstrapStartTest` got its joint move from version 4, and now gets it from a factor above the node count.

## What was not done

- **A restore's state stays in the table's comment.** The plan was a component of `TableMetadata`. But a node of 052ba24f reads
  and writes the comment during an upgrade, so both forms and a migration between them would have existed at once. `RestoreState`
  now types the one stored form, and replaces two parsers. A component becomes worthwhile when the floor passes version 4.
- **There is no `RpcErrorCode`.** Three callers matched the text of "the method is not being served", all to recognize
  version 3. They went with it, and the enum would have had no user. One fixed text remains on the wire: it tells a caller to fetch a
  large response in parts.
- **Message components that version 4 reads are still sent**, such as `acceptsEmptyPages`, although every peer now sets them alike.

## How it is tested

`RollingRestartTest.upgradesPreviousReleaseWithoutClientError` builds the floor's release from the history, and upgrades three of its nodes one at
a time under checked load. It takes one node back, and changes the schema through every node at each stage. The fixtures cover stored data.

## Optional components

Stored data of earlier commits may lack these components, so their readers must keep the fallback.

| Component | In | If absent |
|---|---|---|
| `filtersRows`: the filters hold the row hashes of `FilterHashes` | A sorted file's summary | Filters exclude only partitions |
| `compressionId` | A sorted file's summary | The file uses LZ4 |
| `expiringValues` | A sorted file's summary | Estimated from its expiring rows |
| `tableIds` | A manifest's damage report | All tables are affected |
| `isLogCreated`; `isRecoverable` | A manifest's layout; its damaged blocks | A missing log is noticed only after the first flush; the block is not read again |
| `hasUnconfirmedRollback` | A shard's history of starts | No rollback awaits the confirmation of the epoch |
| `types`, `isInImportMode` | The metadata and `manifest.json` | No user-defined types; `import_mode = false` |
| `protocolVersion`, or a value below 5 | A member in the metadata | The member counts as having offered version 5 |
| `isMoveCancelled` | A member in the metadata | `cancel-move` reverses the state |
| `pendingChanges`, `recentTruncations`, `intents`, `statementRecords`, `batchRetentions` | The metadata's schema | The list is empty |
| `tuningValues`; `column` | A table's options; a column drop | No tuning option was set; the dropped column's kind and type are unknown |
| `batchFloorMicros` | A table's grace policy | No earlier period limits logged batches |
| `movePhase` | A replica set | A move is joint throughout |
| `repeats` | A run of a keyspace's replica sets | No later run has the same value |
| `clusterMicros`, `confirmedMicros` | Log entries and column drops of the metadata | The wall time counts |
| `checksum`, the CRC32C of the other properties as compact JSON; `keyspaceNames`; `savesRoles` | `manifest.json` | Only the coverage of the ranges is checked, and an incomplete snapshot is not continued |
| `timestampFloorMicros`; `columnDrops` | A table in `manifest.json` | The highest floor in the snapshot's parts counts; no column was dropped |
| `name` | A snapshot's `parts/` | Only the part's files and ranges are compared with `manifest.json` |
