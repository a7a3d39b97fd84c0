# What the fixes since b18cc03 cost

## Speed

b18cc03 and 61a81f0f ran the `zolt` workload alternately, three times each, on 3 × 8 cores of one 32-vCPU AMD EPYC virtual machine, by the [method](../../docs/internals/performance.md#method) of the
other figures. Each commit ran its own client. No run gave an error or a wrong answer.

| Run | Commit | Saturation, operations/s | Server CPU, µs | Steal | At 110,000/s: read p99, ms | Write p99, ms | Server CPU, µs |
|---|---|---|---|---|---|---|---|
| 1 | b18cc03 | 491,000 | 30.1 | 0.3% | 1.46 | 2.45 | 55 |
| 2 | 61a81f0f | 474,000 | 31.3 | 0.5% | 1.51 | 2.50 | 54 |
| 3 | b18cc03 | 497,000 | 29.3 | 0.1% | 1.51 | 2.53 | 59 |
| 4 | 61a81f0f | 420,000 | 34.2 | 6.6% | 1.53 | 2.56 | 77 |
| 5 | b18cc03 | 442,000 | 32.5 | 3.9% | 1.73 | 2.67 | 67 |
| 6 | 61a81f0f | 449,000 | 32.6 | 5.1% | 1.68 | 2.69 | 64 |

The medians at saturation differ by 8.5%, but steal disturbed the last three runs. The undisturbed ones differ by 3 to 5%, which rests on one run of the new code.
The p99 at 110,000 operations/s, measured without steal, is unchanged.

The saturation runs were repeated for 6ca78a0e on another such machine, again without an error or a wrong answer:

| Commit | Operations/s | Server CPU, µs | Steal |
|---|---|---|---|
| b18cc03 | 494,000; 549,000; 539,000 | 29.5; 28.1; 28.2 | 2.9%; 0.3%; 0.1% |
| 6ca78a0e | 526,000; 521,000; 543,000 | 29.9; 29.9; 29.1 | 0.2%; 0.2%; 0.1% |

The median throughput is 2.5% lower, which is within the spread of the runs. The median server CPU per operation is 6% higher.

Outside that workload, an [export](../bugs/tools/csv-value-changes.md) takes 1.5 times as long, and a [read with a TTL at ONE](../bugs/clocks/resumed-vm-before-first-message.md) and a [very large response](../bugs/cql/torn-large-response.md) up to twice as long.
A [write with a TTL](../bugs/clocks/resumed-vm-before-first-message.md) takes one more round trip. A snapshot [reads all of its files](../bugs/snapshots/snapshot-damaged-base.md).

## Availability

Each bug's file has its cost. These matter most:

| Situation | Now |
|---|---|
| A node is down or cut off | [`TRUNCATE`, `DROP`, `ALTER TYPE` and a new default TTL are refused](../bugs/schema/cut-off-node-old-schema.md) |
| Such a change is being decided | [The writes that it would void wait](../bugs/schema/late-truncate.md) |
| A node reboots while another replica is away | [Its ranges wait](../bugs/disk-proofs/unnoticed-old-disk.md) for that replica, or for `trust-disk` |
| A node reboots while too few other acceptors answer | [Its ranges with one copy wait](../bugs/disk-proofs/old-disk-from-factor-one.md) too |
| A process restarts just after another node failed | [It serves about 10 s later](../bugs/disk-proofs/old-disk-with-marker.md) |
| An acceptor changes its address while another is down | [It waits](../bugs/disk-proofs/copy-votes-beside-original.md) |
| A node joins or leaves a range | [Repairs from it send whole partitions](../bugs/replication/cancelled-source-tears-write.md) |
| Of three nodes, two lose their link and the third has a wrong clock | [All refuse writes with a TTL](../bugs/clocks/expired-sample-stops-all-coordinators.md) |
| A node reaches no peer, as the survivor of two | Even at ONE, [it refuses](../bugs/clocks/cut-off-state-survives-pause.md) reads and writes of values with a TTL, `now()`, and writes without a client's timestamp |
| A `TRUNCATE` or `DROP` starts over 1.9 s late, and its table is being written | [It is refused](../bugs/schema/late-truncate.md) |
| Values of many MiB are repaired on a small heap | [Reads of such values can fail](../bugs/limits/small-heap-hostile-load.md) |
| A node has lost both copies in `cluster/metadata` | [It starts only once the other acceptors answer](../bugs/membership/stale-seed-discards-ranges.md) |
| The other replicas are rebuilding or unconfirmed | [`remove-node` is refused](../bugs/membership/remove-node-counts-empty-replica.md) |
| A majority of the acceptors is down | [Snapshots and restores are refused](../bugs/snapshots/snapshot-stale-schema.md) |
| A sector of the unflushed log is unreadable | [The node does not start](../bugs/disk-faults/read-error-deletes-files.md) |
| A schema change outgrows the smallest heap | [It is refused](../bugs/schema/schema-limit-smallest-heap.md) |
| A role gets a new password | [Its connections end](../bugs/security/old-password-keeps-connections.md) |
| A node refuses a `TRUNCATE` or `DROP` | [The Java driver tries no other node](../bugs/drivers/java-retry-of-truncate.md); a truncation just after another can be refused as its duplicate |
| A node restarts that was too full to store a change | [It waits for a node that has the change](../bugs/disk-faults/full-node-forgets-truncate.md) |
| A cluster of one or two nodes reboots, and has more seeds | [It waits for them](../bugs/membership/old-epoch-with-sole-acceptor.md) |
| A snapshot runs while a replica is silent or has long been down | [Its capture delays requests by up to 0.8 s per attempt, and can fail after 90 s](../bugs/snapshots/snapshot-partition-gap.md) |
