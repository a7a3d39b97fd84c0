# Scans

## Problem

The first breadth run on Tutti had one statement kind that was slower than Cassandra: a token scan with `LIMIT 200` ran 539
times a second at 7,785 µs of server CPU, against 2,174 and 2,716 µs. YCSB's workload E is such a scan.

A scan listed keys and then read each partition by quorum. Three costs added up:

- The listing asked for as many *partitions* as the page had *rows*: 200 keys from 85 ranges, where 10 were needed.
- Each range's listing went to a read thread and read its segment indexes again, past the index cache.
- Each partition was then a request of its own, which decoded its block a second time.

## Options

| Design | Verdict |
|---|---|
| Keep two phases and list fewer keys | Leaves one quorum read per row in a table of single-row partitions |
| Return rows with the listing, and merge and repair them like a read | Needs read repair across partitions, a second implementation of the most delicate code |
| Return rows with the listing, and trust them only where all answers agree | Built |

Equal answers from a quorum are exactly the case in which a read returns without repair. Where listings differ, their keys
are united and only the differing partitions take the old path, so a write in flight costs one read, not a range's worth.
The simulator's client records listed rows as reads, which puts them under the same checkers.

The next wave of ranges is sized from the density seen so far, and a file scan now jumps over the rest of a wide partition
through the index.

## Result

Server CPU in µs per statement at QUORUM, three nodes on busy processors, one run each:

| Case | Before | After |
|---|---|---|
| 200 rows from partitions of 20 | 7,785 | 264 |
| 50 records of 40 columns | 2,376 | 606 |
| A full scan of 200,000 rows | none finished in 1 s | 397,000 |

## A mistake: unbounded pages

The first version let any number of scans hold their listed rows. With a 128 MiB heap, 256 scans of 50 large records ended
the node with `OutOfMemoryError`. A shard now runs 5 to 16 listings at a time, by its heap, and queues the rest.

## Small tables

A full scan asked all 4,096 ranges, where Cassandra asks a few dozen: 39 ms of CPU for 200 rows, against 4.1. One request for
many ranges had been estimated at 2 to 3 ms and left unbuilt. That estimate was wrong by a factor of five.

| Question | Options | Choice |
|---|---|---|
| What does one request cover? | All of a replica's ranges, with quorums counted per range; or the ranges that share a route | The second. Attempts, hedging and hash comparison stay as they are, and a node owns few runs of ranges |
| A replica is not ready for one range | Per-range verdicts in the answer; or refuse all, and let the coordinator ask range by range | The second. The old path remains the only one that waits for a fill or accepts a vouched replica, and costs what it always did |
| How far does a wave reach? | The whole span; growth from one range; or the table's density in recent listings | Density. A whole span fetches a page from every shard of a dense table, and growth costs three round trips on every scan |

Shards interleave their ranges, so a wave's answers are merged by key, up to the first key at which one of them stopped. A failed
request is such a stop too: the page fails only if it needs those ranges. A memtable now records the occupied ranges of each table,
or a listing would visit every slot of 4,096 hash tables.

Server CPU in µs at QUORUM, three nodes on four busy CPUs, old and new alternately on new clusters:

| Case | Before | After | Cassandra's best |
|---|---|---|---|
| 200 rows | 46,286, 33,936, 39,097 | 553, 458, 524 | 4,072 |
| An empty table | 27,813, 20,282, 14,892 | 167, 100, 63 | 443 |
| `DISTINCT` over 200 partitions | 36,531, 27,742, 26,414 | 1,318, 1,071, 990 | 7,007 |
| `LIMIT 10` of that table | 837, 534, 455 | 137, 100, 60 | 860 |
| 200 rows from a random token | 409, 306, 343 | 606, 366, 360 | 1,469 |

The last case is the first of each run and includes compilation. After a warm-up of 8 s and with 48 requests in flight, it
went from 290, 245 and 311 µs to 119, 230 and 184.

The first version looked up each range's readiness and watermark separately, which was a fifth of its profile. By itself it
took 784 µs for the 200 rows and 278 for the empty table, one run each. Bit-set operations gave the rest.
