# Independent review

A reviewer who wrote none of the code followed one write and one read from the socket to the disk, read the readiness
and purge rules and the transfers, and judged every change to a test that was made after that test had failed.

## Reading the request path

The reading looked for an acknowledgement, vote or watermark ahead of its sync; an error that says "nothing was sent"
after a send; unbounded queues; exceptions that a client can raise on an event loop; and mismatches with protocol v4,
the drivers' retry rules and the semantics of `rename` and `fsync`. It found no false acknowledgement or wrong read.

| Finding | Found by | Outcome |
|---|---|---|
| A node killed between renaming its `metadata` or `vote` file and syncing the directory restarted and acted on that file, which a later power loss could undo. Storage had the guard; the cluster module did not | Comparing the two recoveries. The simulator kills a process only between blocking tasks, so no seed can reach this | `Bootstrap` syncs the directory first. `makesEpochDurableBeforePublishingItWhenProcessWasKilledAfterRename` failed before and passes now |
| A hint older than the seal margin (2 s) is always refused. The request timeout is 2 s too, and a restart takes longer, so hints repair only refusals and short disconnections. Refused hints were counted as delivered, and the docs promised 10 s | The first test of hints with anti-entropy off | The counters and docs are corrected. The mechanism stays, since rounds deliver the same writes |
| With anti-entropy off, `tutti repair` at one node never returned | The same test class | Its peers now pull too |
| The manifest and the cluster's files implemented one format twice | Reading; a duplicate detector missed it | `MirroredFormat` |
| Write errors said "the outcome is unknown" twice | Reading | Fixed |

Left open:

- Peers are trusted, apart from [two checks of their messages](../bugs/limits/invalid-peer-messages.md).
- `requests.timeout` applies per attempt, so a read that repairs or retries can take a small multiple of it.

## Changed tests

This covers the history up to d7a4575. Commits that only add tests are not listed.

| Commit | Change | Verdict |
|---|---|---|
| 46af743 | `ConvergenceTest` pauses a node where it killed it | Stricter. The old expectation of a difference after a restart was wrong, because a restart repairs. The kill is kept as a second phase |
| 39df7d1 | `DriverTest` raised the timeout of schema statements from 2 s to a minute | **Weaker; restored.** The timeout had a real cause ([integration-tests.md](integration-tests.md)). With stock settings these statements take 1.1 to 1.4 s on a busy machine, of which 1 s is the driver's own delay |
| 777410e | `DriverTest` checks routing for a new replication factor in a new session | **Weaker; partly restored.** The open session must again match the placement at factor 3. That it keeps old tokens for a new factor is a limit of the product, stated in `docs/reference/cql.md`. Placement that ignored which factors are in use would remove it for factors 1 and 2, at the cost of more tokens (15 instead of 9 on three nodes) |
| 0b3d350 | `ScaleTest` also waits for joiners to get ranges | Stricter: one more condition within the same minute |
| 0b3d350 | `fencesAcceptorWhileProposerMayStillCountItsForgottenVote` | Only its final form was committed, so it was judged by mutation: without the acceptor's recovery delay it fails, with two contents for one epoch |
| 1c5ccc0, c80159a, 1082b82 | Waits tell an admitted joiner from one with ranges | As strict. Faults would otherwise have preceded the move |
| 7cfbd80 | The scenario of CASSANDRA-2434 waits until its readers know of the cutover | The old form fails by a correct refusal. But the wait let rounds add to the fill, so they are now paused at the cutover |
| ef22459 | The simulator lowers a replication factor above the node count before its last requests, and reads the expiry clock when it sends | As strict. ALL is rightly unavailable there, copies are compared before the change, and the CQL layer reads the clock at the same point |
| ea68c59 | `ReplicaInspector` skips nodes behind the latest epoch | As strict. The final comparison counts a skipped replica as empty, and begins only when none is behind. The check of watermarks during faults is new |
| dbc436f, ea68c59, 80f6e17 | More kinds of faults, wider workloads, longer runs | Stricter. They change what each seed does, so a seed number names a run only together with its commit |
| 80f6e17 | The mutation for epoch fencing removes the whole check | A coarser mutation, which says less about the simulator's sensitivity. No test of the product changed |
| 8a97889 | The supervisor restarts a joiner whose seeds have all left | Relaxes liveness in one case that the node cannot resolve. Accepted, and added to the runbook |
| e654ad7, 777410e | Tests without load run two at a time; test JVMs and oversubscribed nodes use a cheaper compiler and collector | No limit, workload or assertion changed. The integration tests do not run production's JIT tier |
| b989387, d791963 | The differential test skips or avoids statements on which Cassandra is inconsistent | Not a fault test. Narrower by those cases, each of which has a comment |

The version 1 data directory was rewritten once before the release, because the manifest gained a field minutes after it
was committed. Its test caught that change. It also passes with the clock three years early or late.

## Reading the rest

A second reviewer read the main code of `core`, `storage`, `replication`, `cluster`, `cql` and `server`, and most of `cli`
and `bench`, for wrong answers, loss, unbounded queues, acknowledgements ahead of a sync and leaked buffers. Not read: the
simulator's own code, the ANTLR grammar and `bench breadth`. Each bug has a test that failed before its fix.

| Finding | Outcome |
|---|---|
| A scan or large write took its time from the clock, waited in a queue of its home shard, and only then had the clock checked. A clock that was an hour ahead and had been corrected meanwhile passed, and rows expired early | `ShardRouter` checks the clock before any queue. `WrongClockTest` |
| A node replaced at a new address was probed at its old one for ever | Probes stop for an endpoint that no member has. `UnresponsivePeerTest` |
| `tutti decommission` with several nodes never returned if a later one was cancelled while the first was leaving | It watches all at once. `DecommissionCommandTest` |
| A history event repeated the fields of its request; one read callback existed three times, and the purge time twice | Shared. `HistoryFileTest` holds the file's format |

A duplicate detector reported 305 pairs, of which 302 matched in shape only. The first 200 were opened; most are runs of
fields, constructors or options. `bench` keeps its own TLS setup, because it shares no code with the server that it checks.

### Changed tests since aa19b75

| Test | Change | Verdict |
|---|---|---|
| `DriverPlacement` | Samples every range, away from advertised tokens | The old sample was wrong: at an advertised token every driver's walk skips a node. The new one is stricter, but missed the upper half of each range, so it now samples the end too |
| `SchemaTest` | No longer expects control connections to close at a ring change | As strict. That behaviour was removed on purpose, and the other assertions moved to `TopologyEventTest` |
| `StaleTransferTest` | Three more cases | Stricter. Without the incarnation check only the case with a rebuilt source fails; the witness also guards those with a rollback |
| `TransferTest` | A signature, and one more case | As strict |
| `PacedSchedulerTest` | The bound rose from 1.05 to 1.5 times the least share | **Weaker; tightened.** The old bound contradicted the pacer's design, but the mean share is predictable, and is now held within 5% |
| `RingChangeTest` (integration) | Joiners warm up, for up to 90 s | **Weaker; partly restored.** Its assertions are unchanged, but a cold joiner is the harder case. It stays cold on eight or more processors, and passed so in three of three runs on six |
| `ShellTest` | The read that must exceed the row size limit now selects the large column | Stricter. A read of the key alone no longer carries that column, and must now succeed |
| `PlacementTest`, `DriverRingTest`, `RowMergerTest`, `ModelRun`, the simulator's faults | More cases | Stricter |
| `RecentWritesTest`, `RollbackTest`, `ListingTest`, fixtures, subnets and forks | Signatures and setup | No assertion or limit changed |

## Changed tests since 1441405

A third reviewer read every hunk that removed or altered a line of an existing test, fault or safeguard removal.

| Test | Change | Verdict |
|---|---|---|
| `CopyLossFaults` | A block image was restored across a reboot only if all peers had witnessed later | **Weaker; restored** for half of the restores of the three older faults. The rest, and the new fault, keep the new ways. 600 seeds pass, also with all such restores unconditional. As before, a seed can reach the [documented exception](../bugs/disk-proofs/unnoticed-old-disk.md) |
| `Supervisor` | Excused every "another process" stop of a node that had ever been resharded | **Weaker; tightened** to an epoch whose shard count differs from the node's. The error now names that count |
| `SealClockTest` | Deleted with its class | **Weaker; restored** as `ClusterClockTest`. The scenarios did not isolate its six cases. A jump that all share is now followed after an hour, and a slew toward it no longer exists |
| `ModelRun` | Accepted any listed partition without rows | **Weaker; tightened** to partitions with a row above the fragment size. A reader that omits others now fails it |
| `InMemoryDataService` | Reads without a limit never ended early | **Weaker; restored.** All CQL tests pass |
| `FormatCompatibilityTest` | The scan became keyed queries | **Weaker; restored.** The moved directory is identical, byte for byte |
| `ConfigurationTest` | The sum of limits omitted the memory budget | **Weaker; restored** |
| `DurabilityTest`, `ThrottlingTest` | Bound layers where they bounded files | Needed: a run is now many files. The new bound on files fell from 512 to 320; the run makes 253 |
| `ConsensusTest` | Another node proposes | Needed: a proposer already knows who adopted its epoch. It again waits for the proposed epoch |
| `ReadinessTest` | The peer dies 5 s earlier | Needed: two racks now answer after a power loss. In exchange a peer that restarted too can vouch, which widens the exception above |
| `PurgeTest` | 99 more rows | As strict: it fails without the check for shadowed data |
| Nine removals | Follow renamed code | As strict. Eight were run and caught within 10 seeds; the one on transfers under a purged tombstone needs over 600 and was only read |
| `SnapshotTest` | Damages all files, and expects their directory in the error | Needed, since a restore skips some files, but it no longer shows that one damaged file is named |
| `SimulatedFileSystem` | Accepts synchronous writes aligned to 512 bytes on any disk | Accepted: the real handle falls back to a buffered synchronous write |
| `RingChangeTest`, `RollingRestartTest`, `PreparedStatementTest`, the history checker's atomic reads | More assertions or cases | Stricter |
| `SchemaTest`, `EngineFixture`, `ReplicaInspector`, `TestMutations` | Draining moved to `TopologyEventTest`; fragments are joined; wider draws | As strict |

The same reviewer read the shared log with its recovery, migration and resharding; compaction steps, the catalog and
shipped files; and the loops that move between threads, with their links. That found no acknowledgement ahead of its
sync, wrong answer or data race. Not read: the compaction planner, disk space accounting, the file format, the read
caches, `ThreadCountPolicy` and Netty's handling of a registration that moves.

## Changes from 354daa0 to eca781f

This review read the changes to the main code of `core`, `storage`, `cluster`, `replication`, `cql` and `server`, for an
acknowledgement ahead of its sync, an unbounded queue, or a wrong comparison in the key prefixes, row filters and merge
fast paths. It found none of those. It read hunks, and few whole files. Not read: the changes to `cli`, `bench`, the
simulator and the tests. It did not follow a request from socket to disk again.

| Check | Finding | Outcome |
|---|---|---|
| Reading | Restarted acceptors could vote once "every range with three copies" was readable, which is vacuously true on a node without such a range | Not reproduced; the whole rule was removed in 89f20e1 |
| Duplicates | 403 pairs, of which 398 match in shape only. The other five are setup in two pairs of tests, two parameter lists and two getters | Left. The shape matches were not opened |
| Files above 400 lines | `RangeReplica` (499), `ModelRun`, `CompactionPlanner`, `ReadResultBuilder`, `SelectExecution`, `LsmEngine`, `AtomCursor` | None was split. `RangeReplica`, `CompactionPlanner` and `SelectExecution` were read whole; each is one state machine, whose parts would share most of its fields |
| Names that occur once; settings without a reader; system properties | One unused accessor, and five members that only tests use. No unused setting or switch | The accessor is removed |
| Vocabulary | `Bystander` and `victim` | `ProbeClient`, whose results are now `probe.*`; `targetNode` and `dataSlices` |
| Format versions against the code | The marker, a snapshot's parts and the new optional components were missing | Added to [formats](../../docs/internals/formats.md) |

The new fixture, `eca781f.zip`, was checked by mutation, with trial copies. Another row hash made it return an overwritten and a deleted row. Losing
`import_mode` at first went unnoticed, for two reasons. The grace period is stored beside the option, so the transcript now
alters the table before it writes. And after a full stop the cluster clock resumes from the last seal, so the table never
outlived the least grace period of 30 s; the fixture has 1 s.

## The native protocol and driver retries

A model that wrote none of the code read the `protocol` and `connection` packages of `cql` (the frames, requests and
events), the result and prepared metadata, the error bodies and the encodings of user-defined types against Cassandra's
`native_protocol_v4.spec`. It ran nothing, and found no wrong layout. The deviations are in [CQL](../../docs/reference/cql.md#differences-from-the-protocol-specification),
except two that accept invalid requests: a BATCH may set the flags of a QUERY, and a stream id may be negative.

| Check | Finding | Outcome |
|---|---|---|
| Java driver: the source of `DefaultRetryPolicy`, and the bytecode of `CqlRequestHandler` in 4.19.4 | It repeats a non-idempotent write after `Unavailable`, `IsBootstrapping` and `Unprepared`. `WriteExecution` and the coordinator's `Request.retry` report none of them once a mutation was sent, unless its table was truncated or dropped | No change |
| Python driver 3.25.0 | It repeats any statement after `ServerError` and `TruncateError`, which `Adoptions` sends for a truncation that is decided | Documented |
| `Unavailable` during a move | If only the new replica set lacks a quorum, the error has `alive >= required`, which the specification excludes | Documented, not fixed |
| The shortened `docs/internals/anti-entropy.md`, against its version at eca781f and the constants in the code | The step size was wrong. The meanings of two watermarks, the direction of rounds, the purpose of hints and some conditions of the disk proofs were lost | Corrected and restored |

Not read: the retry policies of the Node.js driver and gocql, and the encodings of scalar values.
