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

## The cost of large values

Profiles of values of 64 KiB and 1 MiB had no dominant frame: about 25 copies of 1 to 4% each, XXH3 at 6% of a write and 20% of a
read, and system calls. Server CPU in µs at QUORUM, three nodes on four busy CPUs; old and new ran alternately.

| Case | Before | After | Cassandra's best | Changes, and one run of each step |
|---|---|---|---|---|
| Read 1 MiB | 6,038, 4,094, 3,449 | 3,036, 2,193, 2,015 | 9,405 | On the loop: 7,143 to 2,504. Cached: 1,752 |
| Read 64 KiB | 384, 211, 198 | 251, 358, 236 | 1,039 | Cached |
| Read a title beside 64 KiB | 125, 105, 103 | 21, 18, 14 | 193 | Value left out, and cached; measured only together |
| Scan 200 such titles | 98,235, 57,625, 61,688 | 1,010, 843, 800 | 13,119 | Listing many ranges: 43,740. The rest as above |
| Add to a set of 5,000 to 10,000 | 504, 478, 537 | 290, 258, 255 | 1,197 | Runs of elements copied as bytes |
| Insert 64 KiB | 1,352, 1,120, 994 | 1,271, 1,036, 1,137 | 2,272 | Fewer copies |
| Insert 1 MiB | 17,813, 14,755, 14,656 | 16,965, 14,660, 12,740 | 14,685 | Fewer copies |

Those runs were short, and the client limited them. After a warm-up of 8 s and with 48 requests in flight, a read of 64 KiB went from
200, 167 and 238 µs to 120, 173 and 144, and an insert from 861, 861 and 929 to 784, 809 and 851. `zolt` at saturation took 25.1, 23.5
and 25.5 µs before all these changes and 15.5, 22.8 and 27.1 after, which shows only the machine's noise.

**Reading on the loop.** A block above 256 KiB went to a read thread. The coordinator then had no hash yet when it asked the
second replica, which sent the whole value, and the thread's buffers were allocated again for each read. Blocks up to 2 MiB are now
copied from the page cache on the loop. A read that needs the disk still moves the value twice; a digest request would avoid
that, but adds a state to the quorum logic, and was not built.

**Unselected values.** Dropping an unselected atom would make its row vanish if it is the only one, and hide a difference from
read repair. The atom therefore stays with an empty value. The block must still be loaded: only a format that stores large values
apart would avoid that.

**Writes: a miss.** The memtable and merges no longer copy a large row that supersedes another, buffers are not released between
large messages, the log keeps four spare frames, and the ASCII test reads words. The profile had put these at a fifth of the cost.
The alternating runs show 8% at most. Of what remains, system calls are 30%, flushes and compactions 26% with their
own system calls, and the rest is copies between heap arrays and direct buffers. Three times Cassandra needs values that stay in
reference-counted buffers from socket to log, and that compaction does not rewrite: a redesign, which was not tried.

## A huge row's buffers outlived its read

A test node with 768 MiB of heap ran out of memory on its second read of a 64 MiB row. The row compressed to 250 KB, so the loop
read and merged it itself, and its reader kept 400 MB of buffers for good. The loop now leaves blocks above 2 MiB to a read
thread and replaces a reader that has grown, and buffers above 8 MiB grow by an eighth instead of doubling. Six such reads then
passed in three runs of three, against none, and under 20 MB of arrays stayed. With 18 such nodes on one machine, two of three still ran
out, probably where a read met a compaction of the same row: nothing bounds the memory of both together.

`ShellTest` then failed that way in one of two full runs beside a seed sweep, on its first read. Giving each merge of a huge row
an exact buffer that is not kept did not help: at 640 MiB one run of five ran out, against none without it. It was not
adopted. The live peak may therefore not be the whole cause; a collector that is short of processor time is the other suspect.
