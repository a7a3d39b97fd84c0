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

These partitions were not written during the runs. Scans do not use summaries.

## While a replica is down

The watermark stands still in an outage, so every read returned all tombstones written since. Their cost grew for as long as it lasted.

| Design | Verdict |
|---|---|
| Omit all tombstones, and trust answers that are equal | Equal answers are right, but reads go backwards: one replica has a tombstone, the other neither it nor the value, and a third still has the value. `DivergentReadTest` has that case |
| Omit below the watermark of the two replicas that answer | As cheap as a healthy read. But an import from the third replica voids that watermark, so each read would have to check the state of the pair, and a hedge changes the pair |
| Omit old tombstones and return the sum of their hashes | Built. Equal sums prove that a quorum has each of them, without any state of repair. Unequal sums repeat the read as before |

Tombstones younger than the request timeout are still returned, so that a delete in flight does not change the sum. The bound moves once a
second, and a summary extends its sums as it extends its slice. A sum cannot be split, so a write into the slice drops the summary. The slice
therefore ends at the last dead row: a drained queue's next insert would otherwise fall inside.

A sum holds for one watermark only. My first rule, to hash whenever the watermark was 6 s old, would have made healthy clusters pass their
tombstones again at every round, since an idle one lags by 9 s. Hashing now needs a replica that is down, an unknown watermark, or a reported lag of 30 s.

Server CPU in µs at QUORUM for `LIMIT 10`, with 32 different reads in flight, on a busy host. Before is one run of 1441405, between two of 9b8fa2c;
an earlier run of ff992fd agreed with it. A queue also gets 30 inserts and deletes a second. The outage runs on two nodes and a warmer JVM.

| Behind | Healthy, before | One down, before | Healthy, after | One down, after |
|---|---|---|---|---|
| 3,000 deleted rows | 48 | 1,780 | 57, 67 | 51, 45 |
| 3,000 expired rows | 45 | 3,162 | 74, 51 | 49, 39 |
| 18,000 deleted rows | 47 | 10,973 | 65, 50 | 51, 39 |
| 216,000, or two hours of a queue | 48 | 116,658 | 58, 56 | 49, 39 |
| 18,000 range tombstones | 52 | 16,524 | 59, 54 | 44, 39 |
| A queue of 18,000 row deletes | 124 | 12,023 | 127, 127 | 94, 74 |
| A queue of 18,000 range deletes | 187 | 25,165 | 242, 233 | 148, 144 |
| 200 deleted rows, in a partition that is cached whole | 72 | 80 | 89, 82 | 118, 102 |

The healthy figures are higher after. The host's noise is of that size, and the builds differ in much else, so the cause is not known.

With the first version (4989eb1), the first 25 reads each passed all tombstones, at 155 ms behind 216,000, and one timed out. Nor was a summary kept if
the partition was written during that pass. Now one read per partition searches, the others wait for it, and the writes that it missed are applied to
its summary (3164011). The first 32 reads then cost 5 ms each. `tutti bench check` found no wrong answer in 141,000 reads and scans through the kill
and return of a node.

A read that starts inside the dead rows, rather than before them, cannot use the sum and passes the rest of them. So does a read whose replicas differ,
until it has repaired them.
