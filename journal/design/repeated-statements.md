# Detecting a driver's repetition of a statement

## Problem

After a broken connection, the Python driver sends any statement to another node, so an increment counted twice without an error. The Java and Node.js drivers do that
for appends that are marked as idempotent, as the manual advised. The protocol has no request id. A retry has the timestamp and the values of its first attempt, but so has an equal statement of the same microsecond.

| Load | Equal timestamps |
|---|---|
| Four Python processes on one counter, at 1,100 increments/s | 14 of 27,720 |
| 64 threads of one Java session on one list, with `Instant.now()` | 130 to 237 of 32,000 |

## Options

| Option | Result |
|---|---|
| Apply every request | A retry counts twice, without an error |
| Merge equal requests | Those collisions are [acknowledged and lost](../bugs/cql/equal-appends-lost.md) |
| A request id in a custom payload | Exact, but it helps no existing program |
| Find the first attempt in the stored data | Unsound. A counter's writer can crash with the only copy of an increment, which repair spreads after the retry has been applied |
| An unknown outcome for every equal request | Never wrong, but each of those collisions is an error on a healthy cluster. Their share grows with the rate on one key, to about 1% at 10,000/s |
| The same, only if the first attempt gave its client a reason to retry | **Chosen** for the Python driver, which has no `CLIENT_ID` of its own. At first it was chosen for all, which [applied speculative appends twice](../bugs/cql/idempotent-append-applied-twice.md) |
| An unknown outcome for every equal request of one `CLIENT_ID` | **Chosen** for Java and Node.js, whose default generators never repeat a timestamp |

## Design

The replicas must remember an attempt *before* it writes. Each attempt sends a fingerprint of its timestamp, client id, plan and values to the partition's replicas, and waits for a quorum.
Two quorums intersect, so of two equal attempts at least one learns of the other. A replica keeps the latest 131,072 fingerprints per shard in 4.5 MiB, each with its coordinator, and writes nothing to disk.
A replica that started within 12 s may have forgotten one. Without a quorum of the others, the coordinator waits for all live replicas, for up to an eighth of the timeout.

An attempt that finds another asks that one's coordinator, after 100 ms in which the close of a connection can arrive. It is executed if the other was refused.
For the Python driver, it is also executed if both connections are open, neither outcome is unknown, and they arrived within 1 s. In every other case, and without an answer, it gets `WriteTimeout`, which is never wrong.
It checks its own connection too, because a retry can overtake its first attempt.

The registration is a round of its own. It could share a counter's QUORUM read, but appends have no read, and one mechanism also covers list edits and conditional writes.

## Result

Three nodes and the clients shared three processors. Each Python process had 16 threads and the default retry policy.

| Test | e44a114f | With the detection |
|---|---|---|
| Two processes increment distinct counters, and two nodes are killed in turn | 3 of 37,552 twice, without an error | 0 of 25,110 twice; 4 got `WriteTimeout` |
| Four processes increment one counter for 25 s | 53,408, exact and without an error | 27,720, exact and without an error |
| The 64 Java threads, 64,000 appends | 270 to 400 lost | None lost, and no error. Since equal requests of one `CLIENT_ID` are never independent, the collisions get `WriteTimeout` |

The machine was overloaded by other work, and each run is a single one, so the counts of increments are no measurement of the cost.

## Cost

One more round trip between nodes, for the statements that are checked. Ordinary writes, and increments and conditions of the other drivers, do not take it.
A suspected repetition is not applied even if its first attempt was not either. An equal statement takes 100 ms longer.

Two clusters of three nodes and one Python client shared two busy processors, with the data in memory. The client alternated between them, with QUORUM writes of distinct keys. Cells are three runs, the first of which still warmed up.

| | e44a114f | b57029c0, with the detection |
|---|---|---|
| Median increment, one at a time, ms | 4.6, 4.0, 3.9 | 5.0, 4.6, 4.4 |
| Median plain update, as a control | 3.9, 3.8, 3.3 | 4.1, 3.7, 3.3 |
| Increments/s with 32 in flight | 1,470, 1,407, 1,933 | 1,092, 1,446, 1,915 |
| CPU of the shards and logs per increment, µs | 654, 660, 490 | 947, 737, 539 |
| The same per plain update | 494, 348, 355 | 426, 336, 369 |

So an increment takes 9 to 16% longer, and about 10% more CPU once the nodes are warm. The round cannot overlap the write, which must not start before it ends, so the cost stays.

## What it cannot detect

| Case | Why |
|---|---|
| gocql with a retry policy | Each attempt reads the clock again, so nothing tells it from a new statement. No server can fix that |
| In Python, a speculative execution, or a break that only the client notices, within 1 s | The node sees exactly what it sees of two processes. Refusing both cases is the option above with errors on a healthy cluster |
| Every replica that answers the retry has forgotten or missed the first attempt | Only a synced write before each statement would survive that. Refusing instead would fail the requests of clients with slow clocks in every rolling restart |

`RepeatedStatementTest` has a scenario for each rule. The test of the real Python driver used to hand it an error while its connection stayed open, which the driver itself never does. It now breaks the connection.
