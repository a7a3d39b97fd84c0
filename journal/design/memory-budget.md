# The memory budget

## Problem

Reads were bounded by count, and their size is known only once a replica has built the result. `tutti bench hostile` against
commit 1441405 (three nodes, two shards and 512 MiB each, a busy host, one run per case):

| Case | Outcome |
|---|---|
| 6,000 `IN` reads of 2 MB | None succeeded; the driver was disconnected |
| 2,048 reads of 1 MiB | 95 of 4,096 succeeded; disconnected |
| One value selected 1,000 times | Disconnected |
| 32 reads of 15 MiB | Two nodes exited |
| A column beside a 20 MiB map; a 200 MiB map | All three exited, in each case |
| Long statements | One exited |

## Knowing a read's size

Only the last was built; the others lost by calculation.

| Option | Verdict |
|---|---|
| Reserve the largest result | 63 MiB a read: one read at a time |
| Reserve on arrival, and drop what does not fit | No change to the wire, but a burst of 48,000 reads of 200 KB is built and sent once for nothing, and overflows the links |
| Cut results at a small size and grow it | More round trips for ordinary slices, and no help for one large row |
| Ask for the size first | A second round trip for every read |
| **Each read states its limit; a larger result comes back as its size** | One further round trip when the estimate is too low |

The estimate is a decaying maximum per plan and shard. A plan that has not run counts as 256 KiB, or its first burst would all
start at once. Estimates were first keyed by identity hash in a fixed table, which would have made simulations unrepeatable.

A statement that outgrows its reservation cannot wait, since waiters that hold memory deadlock. Ending its page early is legal,
but a client that reads one page would see fewer rows under load. It starts over instead, by the path that a schema change uses.

## Pools

One pool would let a node's coordinated reads starve the replica work that they wait for. So each stage has its own, and waits
go one way. A reservation above its pool runs alone: refusing it would make a legal value unreadable on a small heap. The pools
together can therefore exceed the budget when 15 MiB values are in every stage, and heaps below 1 GiB give storage less.

Borrowing chunks from a shared counter was the first plan for small requests. A fixed part per loop is simpler, needs no atomic,
and keeps small requests out of the queue of large ones. Only the head of each connection's queue waits at the pool, which makes
connections take turns.

`RequestPathBenchmark`, commits 6919f7b and 8b3c7ca alternately on a busy host, medians of three runs in ns: an insert took 624, 754
and 703 before and 690, 743 and 788 after; a read of one row 903, 897 and 867 before and 1,057, 1,104 and 1,224 after. So a read pays
about 0.2 µs and 330 bytes. A first comparison showed 2,600 ns; that went away with a pre-touched heap.

## What the heap dumps showed

Reserving was not enough. Each round of the hostile load ended in an exit with another cause:

| Held | By | Fix |
|---|---|---|
| 150 MB | Idle mergers, writers and cursors that had last seen a 15 MiB row | `Reusable` holds them weakly; `ByteWriter.clear` drops a huge array at once |
| 130 MB | Two repair sessions, each with four copies of such a row | Transfers reserve by the largest block of their files |
| 60 MB | Read repairs that had timed out, through the callback of their pull | The callback looks the attempt up by id |
| 200 MB | Flushed memtables, through the scanners of transfers that waited for memory | The scanner opens after the grant |
| 400 MB | 32 read threads, each with a tree of 100,000 range tombstones | `ReadAllowance` |
| 250 MB | One syntax tree, at 500 bytes a token instead of the assumed 200 | The token limit follows the heap |
| 230 MB | Pages of ended statements, through the callbacks of one coalesced read | A statement drops its page when it ends |
| 200 MB | The merge of two differing answers of 20 MiB, beside a read of the same row | The merge reserves |

The first guess at the pages, that reads in flight retained them, was a real but minor cause; the next dump had the same figure.

Sorting a bound set of 500,000 elements in a `TreeMap` took most of the loop's samples; collections are now built in flat
buffers. One 15 MiB message also filled its link, and one such write a replica's backlog, so that small writes failed behind
them. Both now keep room for small ones.

## Two wrong answers

Storage later stopped building a result above its limit, and returned it without rows. The replica compared hashes before sizes,
so that result confirmed a lagging coordinator's empty answer, and a QUORUM read missed an acknowledged row. The hostile load
found it on its first run with both changes. The simulator had not, because its reads had no limit; they now start with 1,000 bytes.

That change failed 9 of the 400 fixed seeds at once. The key of a large row without visible atoms could push a result over its
limit, so that the earlier rows were dropped; taking the key back then made the result look complete. No commit before ff992fd has
either fault.

## First result

[A later entry](merge-memory.md) met the target. **A miss.** The target was an hour at 512 MiB without an exit. Each case alone now passes there at its largest sizes, on three nodes
and a client that share four busy CPUs. But the first combination, 15 MiB reads beside a growing 200 MiB map, ended one node with
428 MB live. No single holder was out of bounds: a read, a compaction, two transfers and the coordinator each ran alone above their
pool, with three to six copies of such a value. Letting only one of them run per node would deadlock, since a transfer waits for
compaction. The cure is fewer copies: values that are stored apart from their blocks, or split into fragments as rows are.

Two last runs of seed 1 shared those four CPUs for nine minutes:

| Heap | Cases | Outcome | Bystander's write and read |
|---|---|---|---|
| 1 GiB | All | 46 rounds, no exit, no wrong answer | 5,150 succeeded, one timed out; p99 1.3 s |
| 512 MiB | Without `huge_reads` and `huge_writes` | One node exited in round 45, again with blocks of about 15 MiB in several pools; `long_statements` writes such a value | 6,202 succeeded, one timed out; p99 0.9 s |

The first left 6.7 GB on the three disks, several times its live data, presumably because compaction lacked the processors.

## Bystanders

Beside the hostile load, a quarter of another client's reads of eight rows got `Overloaded`. Only a reservation of up to 32 KiB, which is a
result under 4 KiB, passed the large ones. Anything above waited one turn behind each value of megabytes, until its queue was full.

| Option | Verdict |
|---|---|
| Lend each connection a share of the small part | What exceeds the share still waits behind large values, and starves while newcomers take the share |
| Turns weighted by bytes | A single turn of a 15 MiB read takes up to a second |
| **A second queue per connection, for reservations up to 256 KiB** | Built. It draws on the loop's part, or on the shared one while that is free |

Four smaller causes went with it. Replicas got a small part too. A plan that has not run counts as large, so a waiting statement takes its
estimate at its turn. Small writes no longer count against the bytes of large ones. An overloaded shard refuses only connections
above an equal share of its limit. These were measured only together, with `bench record --pattern HOT_PARTITION` at QUORUM beside the
hostile load, on one machine of eight cores, one run each:

| Heap, shards | Build | Requests | `Overloaded` | Timeouts and failures | Read p50, p99 in ms |
|---|---|---|---|---|---|
| 512 MiB, 1 | Before | 119,000 | 180, all in the first 15 s | 6 | 41, 5,570 |
| 512 MiB, 1 | After, with Netty's leak detector | 239,000 | 0 | 211 | 47, 1,400 |
| 2 GiB, 3 | After | 478,000 | 0 | 18 | 5.5, 790 |

The run before did not reproduce the quarter, which was seen on separate machines. Bystanders are served, but not quickly: at 512 MiB a
shard's thread spent 10 to 20% of its time in allocation stalls, of up to 0.7 s. A bystander's read repair also reserves by the largest block of its
files, whichever table that belongs to, and may cause the timeouts. A check on separate machines with 2 GiB also had no `Overloaded` at 3,000 requests
a second, but some reads of several pages took 44 s, and the repair lag rose to 65 s while the load lasted. Neither was investigated.

## Netty's buffers

Netty's reference-counted buffers exist in four places, and none outlives its call. `SocketHandler` copies and releases each input, also
after its handler has failed, and hands each output to the channel, which releases it even if the write fails. `HandshakeReader` and
`HttpExchange` copy within `channelRead0`; the request that the latter passes to another thread has only headers. Reading found no mismatch.
With the leak detector at `paranoid`, 14 minutes of the hostile load without TLS and six with it logged no leak.
