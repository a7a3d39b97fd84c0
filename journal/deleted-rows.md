# Reads among deleted rows

## Problem

Range tombstones sort before a partition's rows, by the length of their start key first, so a read could not search them and
examined all. With 900 of them it cost 160 to 334 µs, against Cassandra's 305 to 377. A read behind deleted rows also stepped over
each: 12 ms behind 20,000. A queue has both shapes.

## Options

| Design | Verdict |
|---|---|
| Store range tombstones as bounds between the rows, as Cassandra does | Changes every stored and wire format, and the merge that repair depends on |
| Coalesce tombstones when they are written or compacted | Each has its own stamp, which repair compares; and 900 disjoint ranges do not coalesce |
| Cache a decoded header and drop it at each delete | Helps a static partition, and makes a queue, which deletes between reads, slower |
| Cache only what reads omit, and keep it current | Built |

A read omits dead atoms at or below the watermark that its coordinator sends. Those atoms matter only by their effect, which
is one searchable map. The few unrepaired ones stay rows, into which writes are merged. The same argument covers a leading run of
omitted rows, whatever deleted them: a tombstone, a range or a TTL. It is remembered as one slice.

Replicas compare answers by hash, so a summary must not change a byte. Three cases needed care:

- A coordinator with an older watermark or clock omits less, and cannot use the summary. Coordinators learn a watermark at
  different times, so a partition keeps its previous summary too.
- A new range tombstone can lose to a repaired one of the same slice, which the map no longer shows. Such a write drops the summary.
- A write into the empty slice cuts it, even a delete, which reads must return until it is repaired.

## Result

Server CPU in µs at QUORUM, three nodes on four busy CPUs, old and new alternately. No other change touches these cases.

| Ten rows | Before | After | Cassandra's best |
|---|---|---|---|
| Behind 900 nested range tombstones | 362, 334, 321 | 25, 19, 19 | 377 |
| Beside 900 disjoint ones | 160, 166, 148 | 25, 27, 23 | 305 |
| Behind 900 row tombstones | 180, 140, 134 | 23, 21, 19 | 4,163 |
| Behind 20,000 | 12,308, 14,378, 3,852 | 143, 119, 59 | 46,568 |

`tutti bench tombstones`, with 100,000 deleted rows, had a median of 3.9 ms in one run, where ordinary reads took 2.8 ms on the
overloaded host; an earlier run without summaries had 13 ms. The slowest of its 40 reads took 57 ms.

These partitions were not written during the runs. While a replica is down the watermark stands still, and tombstones written
since are examined and returned as before. Scans do not use summaries.
