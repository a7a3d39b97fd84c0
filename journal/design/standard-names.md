# Standard names

The code used private nouns for standard concepts, and 19 class names existed twice in main source. A reader had to learn
the dialect first. One scripted commit replaced the names in code, comments, tests and the manual. Journal entries from
before that commit keep the old words; this table translates them.

| Old | New |
|---|---|
| stamp; `StampClock` | HLC time, `hlcTime`; `HybridLogicalClock` |
| seal, sealed; `Sealer` | closed timestamp, `closedTimestamp`, closed; `ClosedTimestampPublisher` |
| fill, filled, filling; unfilled; `FillTask` | bootstrap, bootstrapped, bootstrapping; `pendingBootstrap`; `BootstrapTask` |
| vouched; vouch for; voucher | provisional; attest to; attester |
| witness (the position; the node); `RackWitnesses` | `ObservedLogPosition`, `observedPosition`; observer; `RackObservers` |
| silent; void; listing | unresponsive; invalidate; range scan |
| `RangeListing`, `ListingScope`, `ListCommand`, `PartitionLister` | `RangeScan`, `RangeScanScope`, `RangeScanCommand`, `RangeScanPager` |
| adopt, adoption | apply an epoch, epoch application (other senses: accept, import) |
| `Adoptions`, `AdoptionWaiter`, `AdoptionConfirmer`, `ConfirmAdoption` | `EpochApplicationBarrier`, `EpochApplicationWaiter`, `EpochApplicationConfirmer`, `ConfirmEpochApplied` |
| `Right`, `GrantRights`; `Draft`; `StatusBoard` | `Permission`, `GrantPermissions`; `MetadataBuilder`; `LivenessTable` |
| `OnlyCopyVerifier`, `CopyLossFaults` | `SoleReplicaVerifier`, `ReplicaLossFaults` |
| `MetadataSnapshot`, `NodeSnapshot` | `MetadataCheckpoint`, `NodeSample` |
| `RestoreMarker`; `MarkerFiles`, `MarkerChecks`, `MarkerVoter`, `MarkerRestore` | `RestoreComment`; `DiskMarkerFiles`, ... |
| replication: `Request`, `request.Peer`, `state.Peer`, `Link`, `Shard` | `CoordinatedRequest`, `CoordinatorPeer`, `PeerShard`, `ReplicaLink`, `DataShard` |
| cql: `Shard`, `Catalog`, `PartitionStore` | `CqlShard`, `SchemaCatalog`, `PartitionSource` |
| storage: `Catalog`, `Recovery`, `RowFilter` | `FileCatalog`, `ShardRecovery`, `AtomFilter` |
| cluster: `Bootstrap`, `ClusterStatus` | `NodeStartup`, `MembershipStatus` |
| server: `Link`, `Route`, `NodeState`, `HistoryRecorder` | `TransportLink`, `HttpRoute`, `ProcessState`, `MetricsHistory` |
| cli: `Manifest`, `ClusterLayout`, `StatementRunner` | `SnapshotManifest`, `LocalClusterLayout`, `ShellExecutor` |
| bench: `Request`, `Table`, `Operation`, `Recovery`, `Failures`, `PartitionChecker`, `ConnectionOptions` | `RecordedRequest`, `BenchTable`, `PendingOperation`, `RecoveryPhase`, `DriverErrors`, `PartitionHistoryChecker`, `BenchConnectionOptions` |
| simulator: `Workload` | `RandomWorkload` |

## Stored and wire names

CBOR and JSON match record components and enum constants by name, and metadata changes by their class's simple name. Each
such name that changed in the source is pinned to its old spelling with `@JsonProperty` or `@JsonTypeName`. Removing one
of these annotations changes a format.

String literals did not change, so RPC method names, state keys and message texts keep the old words, except where a
message prints an enum constant. Settings are bound by component name, so `sealMargin` and `allowChangesWithSilentNodes`
remain.

## Checks

- Jackson's effective names and their order were listed for every type reachable from an RPC method, an admin endpoint,
  a state key, a stored file or the configuration. The lists of 052ba24f and of the renamed tree had 4,670 lines, and
  were equal.
- A cluster of one 052ba24f node and two renamed nodes bootstrapped a node, granted and revoked permissions, dropped a
  table and caught up the old node after a restart. `tutti verify` found all replicas identical.
