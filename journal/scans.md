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

## Not solved: small tables

A full scan still asks all 4,096 ranges, where Cassandra asks a few dozen. One request for all ranges that share a replica
set and a shard would need the fence, the readiness and the watermark of each range checked inside it. By estimate that
still costs 2 to 3 ms against Cassandra's 1 to 2, so it would not reach the target either, and it was not built.
