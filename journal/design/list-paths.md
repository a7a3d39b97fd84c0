# The paths of list elements

## Problem

A frozen list is written whole, so of 300 concurrent appends to a playlist 112 survived. A list that is not frozen needs a cell per
element, and a path that orders it. Cassandra draws a time-based UUID at the coordinator. A driver's retry therefore appends again,
and `SET l = [1, 2]` twice at one timestamp gives four elements.

## Options

| Path | Result |
|---|---|
| A UUID from the coordinator | Retries duplicate |
| (write timestamp, position) | Two appends of one microsecond overwrite each other. An application that writes everything with one `USING TIMESTAMP` loses its order |
| (request timestamp, position of the element, hash of the request) | The first design. A replacement that is repeated with `USING TIMESTAMP` has another request timestamp, and still duplicates. Two requests of one microsecond interleave their elements |
| (section, request timestamp, position of the operation, hash of its elements, index) | The second design. Its hash took equal appends for retries, and its position made a regrouped replacement duplicate |
| The same with a random nonce in place of an append's hash, and without the position in a replacement | **Chosen**; see [below](#no-path-identifies-a-retry) |

A replacement has a section of its own between the prepends and the appends, and no time. Its tombstone already removes what
preceded it, so its elements need no order among requests. Repeating it gives the same paths, and no later append can sort before it,
whatever the clocks. A path has 19 bytes in an append and 11 in a replacement.

The hash covers the evaluated elements and not the frame, which a retry at another consistency level changes.

## Equal appends of two clients

Two requests with the same timestamp and the same elements look like one request and its retry. The Node.js driver's timestamps
have the resolution of a millisecond, so two of its clients collide easily. The hash therefore includes the `CLIENT_ID` that the Java
and Node.js drivers send at startup, which is the same on all connections of one driver instance. The client's address was rejected:
it can differ between two nodes, and a retry would then duplicate.

The Python driver and gocql send no id. They first shared one hash, on the guess that microseconds rarely collide. On a real node, 64 goroutines
of one gocql session then lost 25 to 43 of 19,200 equal appends, and four Python processes 15 of 32,000. Nothing else in their frames identifies
a retry: it may use another connection, node and stream. A request without an id therefore gets a random hash. Its retry duplicates,
as in Cassandra, which takes a fault. The loss took none.

## No path identifies a retry

A `CLIENT_ID` does not make timestamps unique either: [two threads of one Java session](../bugs/cql/equal-appends-lost.md) can read the same microsecond.
Every append therefore has a random nonce, and retries are [detected elsewhere](repeated-statements.md).

A replacement must have the same paths [in any request](../bugs/cql/repeated-list-replacement.md), so it has no position. Timestamp and index alone would merge `[1, 2, 3]` and `[9]` into `[9, 2, 3]`, so it keeps its hash.

| Within one batch and list | Choice | Rejected |
|---|---|---|
| An append, and then a replacement | The append moves before the replacements' section | Moving the replacement, which then duplicates if it is repeated alone. Putting it first, which Cassandra does not |
| A replacement and an edit by index or value | The replacement gets the paths of an append, since the edit writes to a stored element's path | Moving the edit, which the replica of a conditional write would have to do too |
| Two replacements | They are ordered by hash, and equal ones are merged | Cassandra's order needs a position. It is the only difference in 1,763 random statements and batches, 9 of which had it |

The first two need to know a later operation. Such a batch is evaluated twice. Rewriting the encoded rows was rejected, because an edit of the same statement holds copies of them.

## Paths across the upgrade

A repetition must get the paths of its first attempt, whichever release coordinated that. The new paths [doubled lists in a mixed cluster](../bugs/cql/upgrade-doubles-replaced-list.md).

| Option | Result |
|---|---|
| Switch when the cluster feature is enabled | Doubles the retries that span the switch, and every later replay |
| Merge equal replacements on read | Old coordinators still return both, and an edit by index would have to find both cells |
| Write the new paths, and tombstones on the old ones | Doubles the cells of such writes, and a replay revives the elements that an edit has changed or removed |
| Choose by the write's timestamp, and record the time of the upgrade in the metadata | **Chosen.** All attempts share the timestamp, so they agree. The other options were only reasoned about |

The epoch that enables the feature records its time. Timestamps below that time plus 15 s get the former paths. That delay covers a client's lead of 2 s and coordinators that apply the epoch late.
A cluster that was founded with the feature records nothing, and never uses the former paths.

An append goes by the request's default timestamp. Before the upgrade is complete, no repetition is detected, so it has the former hash and merges a retry as e44a114f did. Equal appends of one client can be lost until then.

## Operations that read

Setting or deleting by index, and removing by value, read the row at the statement's consistency level. I first resolved every index
against the stored list. Cassandra 5.0.9 does so between the statements of a batch, but within one statement it applies the earlier
operations first: `DELETE l[0], l[1]` on `[10, 11, 3, 4]` leaves `[11, 4]`. A comparison found that, and plain statements now do the same.

The comparison also showed that Cassandra applies a static append or increment once per clustering value of an `IN`. Tutti follows it.

## Speed

Medians of 15 statements in milliseconds, through the Python driver on a busy machine. Tutti had three replicas at QUORUM, and Cassandra 5.0.9,
in parentheses, one cold node. The read is `count(l)`.

| Elements | Replace | Append one | Set by index | Remove by value | Read |
|---|---|---|---|---|---|
| 1 | 2.3 (2.9) | 1.3 (2.7) | 2.1 (3.2) | 2.0 (3.7) | 0.7 (1.2) |
| 100 | 1.8 (4.0) | 1.4 (1.5) | 1.7 (5.1) | 2.5 (3.1) | 0.8 (1.7) |
| 10,000 | 26 (26) | 1.5 (1.5) | 8.9 (15) | 8.3 (10) | 6.4 (13) |
| 100,000 | 64 (61) | 1.8 (3.3) | 25 (67) | 22 (64) | 18 (64) |
