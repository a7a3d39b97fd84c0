# Large writes and bulk loads

## Problem

With 256 inserts of 64 KiB in flight, 6,745 failed in 2 s and 1,280 succeeded. Twelve of 1 MiB were enough too. The error was
`WriteFailure`, an unknown outcome, which no driver retries. Cassandra ran both cases without an error.

A replica refused writes while 8 MiB waited for its log, and every replica gets all of a client's 16 MiB. That bound had been
chosen for rows of 60 bytes. Two more lay behind it: a connection's 8 MiB of output, and two memtables waiting for a flush.

## Options

| Design | Verdict |
|---|---|
| Raise the three bounds | Moves the failure to the next burst, and multiplies the output bound by peers and shards |
| Refuse at the coordinator with `Overloaded` | Honest, but a loader with a fixed concurrency should slow down, not fail |
| Stop the log while memtables are full | A stall as long as a flush, and seals share the log |
| Queue large writes at the coordinator; pace the log | Built |

A coordinator starts writes of 2 KiB or more in order, up to 4 MiB at a time. Waiting ones count toward its limit of bytes in
flight, and are refused with `Overloaded` after the request timeout. Smaller writes bypass the queue. The price is that large
writes to healthy replicas can wait behind ones to silent replicas, until those count as down.

The backlog is now half a memtable, up to 32 MiB and 100,000 records, written in frames of 1 MiB. While flushes or compactions
lag, the log pauses after each frame in inverse proportion to the headroom left. The flush is the bottleneck then and stays
busy, so pausing costs no throughput, and no estimate of the disk's speed is needed.

## Result

Successful inserts per second at QUORUM, three nodes on busy processors, one run each. The three changes were measured only
together; `ThrottlingTest` and `AdmissionQueueTest` hold them separately.

| Case | Before | After |
|---|---|---|
| 64 KiB, 256 in flight | 640, and 84% failed | 2,987, none failed |
| 1 MiB, 12 in flight | 126, and 62% failed | 207, none failed |

## Large rows beside small ones

A profile of reads behind range tombstones spent 11% in growing buffers. The tombstones were not the cause: a block ended
only after it reached 4 KiB, so a small partition shared its block with the 1 MiB value after it. A large row now starts
a block, and a point read no longer looks at the block after its row.
