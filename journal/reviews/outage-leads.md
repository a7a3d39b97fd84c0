# Suspected outages around restarts

A model-made list of suspicions, mostly from reading, and what became of each.

| Suspicion | Result |
|---|---|
| `HolderSurvey` counts a provisional replica that supplies no snapshot | Settled: such a replica [supplies rebuilds](../bugs/disk-proofs/provisional-rebuilds-deadlock.md) and [joiners](../bugs/replication/joiner-waits-for-provisional-rebuilds.md) |
| A node in a crash loop is never excluded | [Fixed](../bugs/membership/crash-loop-never-excluded.md) |
| A confirmed copy of a directory stays a copy | [Fixed](../bugs/disk-proofs/confirmed-copy-stays-a-copy.md) |
| Beside a dead learner, the marker proves no later restart | True by the code, and only after a reboot that has not been confirmed by all peers. The next start then needs the same peers as the reboot did. Unchanged, since every start since the last full confirmation needs a proof |
| Dead joiners vote in a keyspace that is created beside a departure | Settled earlier by `InitialReplicaSelector` |
| One join was promoted and demoted for four minutes under load | Not examined. A request demotes a joiner that delays it by three eighths of its timeout, so a lasting overload can repeat that |
| `rolling-restart` and the status ignore fenced acceptors | [Fixed](../design/reboots-beside-an-excluded-rack.md). A timeout after the drain now says that the node stays drained |

## Refusals after a partition heals

A healed node was reported to answer `Unavailable` and `IsBootstrapping` for up to 4 s. That was the length of the measuring window.

| Load on three real nodes | Refusals after the heal |
|---|---|
| Two clients, five partitions of 20 to 25 s | For 0.6, 0.7, 0.2, 0.4 and 0.2 s |
| 32,000 requests/s, one partition of 60 s | 5,355 `Unavailable` and 1,987 `IsBootstrapping`, which is 0.7 s of that node's share |

That fits the kernel's retransmission of a connection attempt once a second, followed by a gossip exchange. Both errors are refusals that the node had given throughout the partition.
Nothing was changed: faster attempts would cost every node more connections for the whole of every outage.

## Refusals after all nodes have restarted

| Start of three real nodes | Failed requests after a node's client port had opened |
|---|---|
| Together, twice with markers and twice without | None |
| 8 s apart, without markers | The first two nodes failed requests until the third had confirmed them. The third failed none |
| 8 s apart, with markers | The first failed requests while it was alone, and the second one request while the third was starting |

A node opens its port once its wait for a confirmation has timed out, because it can then serve reads at ONE and coordinate for other replicas. Keeping it closed would not add a quorum.
`RestartBesideFaultTest` checks that a quorum exists when the last port opens.
