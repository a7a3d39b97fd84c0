# Testing the order of statements

Model-made, by a tester that wrote none of [the design](../design/statement-order.md). All runs used real processes.

## What held

| Run | Result |
|---|---|
| 226 pairs of table, type and keyspace statements and writes, delivered in reverse order and with a late repeat | Every final state equalled that of the timestamp order, or the late statement was refused |
| Five clients for 120 s on three nodes, with 6 crashes and 4 partitions. 30% of the statements had a duplicate up to 12 s late | 4,153 acknowledged writes, 398 deletions and 2,056 reads. No write was lost, and none survived a later deletion |
| Loops of write, `TRUNCATE`, write with the Python, Java and Go drivers. Java also ran without timestamps and with speculation | No refusal and no wrong read in 80 rounds each |
| Three sessions that ran one migration of nine statements together, eight times | No refusal |
| The same loops with one and with two Node.js clients, with bursts of 1,200 writes, and with `DROP` and `CREATE` | No refusal and no wrong read in 80 rounds each |
| After the fixes, the five clients for 50 s without duplicates, with one node of 052ba24f, 3 crashes and a partition | 1,665 acknowledged writes, 142 deletions and 874 reads, with no violation |

## Finds

| Find | Cause | Fix |
|---|---|---|
| With `cql.allow_changes_with_silent_nodes`, a `TRUNCATE` deleted a later QUORUM write whose coordinator had crashed. It took a delay of 0.5 s, or a `TRUNCATE` that waited over 3 s for the acceptors | Only the crashed node knew the write's timestamp. The limit on the delay was checked at arrival | Replicas report the absent node's writes |
| An `ALTER` that was 14 s late undid a later one, if an upgrade had completed in between | The later one had no record, and the limit on the delay ended with the upgrade | The upgrade's last epoch raises the floor |
| Speculative executions of the Java driver undid 8 of 10 swaps of field names. With `cql.statement_order_tolerance`, so did a repeat with the same timestamp | Only an equal timestamp without a tolerance counted as a repeat | The same swap is refused within 10 s |
| After `TRUNCATE` or `DROP TABLE IF EXISTS`, a table in `import_mode` refused backdated default timestamps, against the guarantees | Records expire only when another is added | Such a write counts from its arrival |
| `TRUNCATE` was refused for up to 1.5 s after the restart of a single node, and after `tutti decommission` | The timestamps of the last writes are unknown | The start and the command end after that period |

## The changed tests

The replacements in `InterruptedChangeTest`, `RetriedChangeTest`, `AbandonedAttemptTest` and `StaleSchemaTest` keep every assertion
about data. They differ in error codes and messages, or expect a refusal that the guarantees now state. `SendTimeEstimatorTest` and
`UnpreparedChangeTest` tested only the deleted estimates. `acceptsADropOnceTheUnresponsiveMemberIsDeclaredDead` had gained an unchecked
wait of 2 s, and now asserts the refusal during it. `StaleMetadataTest` catches the removal of the warning about an unresponsive
member, which the random workload did not.

## Open

- A statement without a timestamp keeps its tolerance of 1.9 s. Its arrival is read from a node's clock, and a lower tolerance would
  refuse one client's sequential statements whenever two nodes' clocks differ.
- A Java application gets `Unavailable` without the remedy, which is now in the coordinator's log. Only another error code would keep the text.
- With a raised `cql.max_timestamp_lead`, `TRUNCATE` is refused for that long after a restart. The node waits only for the default.
- The simulator's `OrderingWorkload` never sets `cql.allow_changes_with_silent_nodes`, and completes no upgrade. Only scenarios cover those fixes.
- Not tried on real processes: role statements, a replacement, and a restore under late statements.
