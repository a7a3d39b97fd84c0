# A test of counters and lists

Model-made, by a tester who did not write them. The nodes were real processes, at commit cb80ba5d unless a row says otherwise.

## Finds

| Find | Counts | Control | Fix |
|---|---|---|---|
| Equal appends of one microsecond were acknowledged and lost, without a fault | One gocql session: 33, 25 and 43 of 19,200. Four Python processes: 15 of 32,000 | Distinct elements: none lost | A request without a `CLIENT_ID` is never taken for a retry; see [the design](../design/list-paths.md) |
| A cut-off replica acknowledged a delete at ONE. It later removed the QUORUM increments that began after it | All 100 increments of 5 counters, in 2 of 2 runs | No partition: none lost | A delete needs a quorum at any level, and the simulator's checker holds it to that |

Both scripts pass at 3d38a1c7. The first fix has a price: the Python driver's retry after a broken connection now appends twice, as in Cassandra.

## What held

Each increment had its own digit, or came from the only client of its column. The write window was 4 s, so thousands of cells were folded in each run.

| Test | Acknowledged increments | Wrong answers |
|---|---|---|
| Kills, pauses, partitions and an old disk | 61,259 | 0 |
| The same with reboots, deletes at ONE and changes of the grace period, at 3d38a1c7 | 49,053 | 0 |
| A join, an exclusion, two snapshots and restores, a decommission and a replacement | 83,370 | 0 |
| Six changes of the replication factor, with kills and new shard counts, at 3d38a1c7 | 81,262 | 0 |
| Six orderly restarts under the Python driver's default retries, with 57,035 appends | 121,287 | 0, and no error |
| A pause of each node under one busy counter, at 3d38a1c7 | 84,949 | 0 |

- A queue with four list edits per conditional statement kept all 1,500 elements once and in order, under 12 clients with lagging timestamps.
- Beside 052ba24f nodes, the new column types were refused. They worked after the upgrade, and a downgrade was then refused.
- Spring Data Cassandra 4.4.5 created its schema, and its list updates, user types and counters worked unchanged.

## Changed tests

No existing fault test was weakened. `overwritesNoVersionThatRestartedWriterHasLost` waits for a QUORUM read in place of one second.
It still fails without its rule, and passed with 40 of 40 seeds. A reported single failure of it did not repeat.

## Open

- The increments in flight to a paused writer get `WriteTimeout` after 4 s, since they cannot be sent elsewhere.
- Of 2,500 random statements, 34 differed from Cassandra 5.0.9. These were left as they are:

| Statement | Difference |
|---|---|
| A counter whose `decimal` clustering key is written as both 1 and 1.0 | The key's spelling differs. In three cases Cassandra's total was wrong |
| An edit by index or value under `IF` | Cassandra sometimes treats a stored list as null |
| A conditional batch that deletes and writes one row | The write survives only in Tutti |
| A failed condition on a missing row, with static columns | Cassandra adds the condition's columns as nulls |
| A batch that replaces a list and edits it by index | The order differs, or the edit removes an equal new element |

- Not tried: clock faults, disk errors and `remove-node` under counters, and increments during a restore of their table.
