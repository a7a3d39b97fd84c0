# The cost of a statement outside its replicas

## Problem

With data ten times memory an operation cost 82 to 92 µs of server CPU and 6 KB of allocation. In memory it cost 35 µs, where 7ca792f had needed 23.
The guess was that the path from the client's socket to `DataService`, and the transport, had a large part of that, since admission by cost had never been timed.
The aim was to halve their CPU time, and to remove most of their allocation. **The guess was wrong, and the aim is missed.**

## Where the time goes

One of three nodes with four processors each, `zolt` in a closed loop of 768 requests. Cells are percent of the node's CPU time, from one profile each.
Other programs on the machine doubled every absolute figure at times, the client's included.

| | On disk, b57029c0 | In memory, b57029c0 | In memory, 7ca792f |
|---|---|---|---|
| The `cql` module, with its calls into `core` | 4.0 | 6.6 | 5.3 |
| Of that, admission | 0.1 | 0.9 | |
| `ClientSocket`, the internode transport and the tallies | 2.2 | 2.2 | 1.4 |
| Netty's buffer pool | 0.7 | 1.2 | 1.2 |
| `send`, which on loopback includes the receiver's TCP code and its wakeup | 7.3 | 9.2 | 10.7 |
| `recv` | 2.0 | 2.2 | 2.8 |
| Waking another shard | 0.2 | 0.6 | |
| Polling without finding work | 2.2 | 17.8 | 0 |

In memory the client was the limit. The nodes then poll, and run small batches on three threads, which is the largest difference to 7ca792f.
On disk, 82 of a node's 96 slots for disk reads were in use.

An operation on disk takes 0.85 sends, 0.65 receives with data, and 0.4 iterations. Netty repeats a receive only if it has filled its buffer, and writes to
another thread's eventfd only if that thread sleeps. Pure acknowledgements were 0.05% of the time.

A prepared read of one row allocated about 35 objects in this layer. It reads the clocks five times, looks up three hash tables, and changes two reservations four times.
The layer had 23% of the node's allocation.

## Changes

`RequestPathBenchmark` with the launcher's flags. Consecutive runs of one build differed by a factor of two. So for the times, one thread ran both builds from two
class loaders, taking turns every 500 requests. Cells are the new median as a part of the old one, in three runs. Two copies of one build gave 0.91 to 1.04.

| Request | Bytes before | Bytes after | Time | Time after evicting the second-level cache |
|---|---|---|---|---|
| Prepared `INSERT` | 1,424 | 1,344 | 0.99; 0.98; 1.08 | 0.95; 0.97; 1.05 |
| Prepared `SELECT`, one row | 1,904 | 1,600 | 0.90; 0.92; 1.01 | 0.91; 0.96; 1.01 |
| The same, between two bounds | 3,784 | 2,432 | 0.68; 0.71; 0.77 | 0.72; 0.79; 0.80 |
| 50 rows | 1,688 | 1,408 | 0.99; 1.05; 1.00 | 0.96; 1.03; 0.99 |
| 50 rows without their clustering column | | | 0.83; 0.89; 0.85 | 0.83; 0.90; 0.88 |
| A batch of three prepared `INSERT`s | 4,408 | 4,112 | 0.92; 0.90; 0.94 | 0.92; 0.91; 1.01 |
| `INSERT` with constants | 2,632 | 2,272 | 0.90; 0.87; 0.87 | 0.94; 0.84; 0.86 |

| Change | By itself |
|---|---|
| A thread's socket reads and writes reuse one direct buffer each | Buffer allocation fell from 1.2% of a node in memory to 0.1% |
| A read builds its command once, and not three times | 192 bytes per read |
| A token needs no `ByteBuffer`; a reservation refers to its pool through one field | The 80 bytes of the `INSERT`, and a few more for a read |
| An inclusive bound yields one slice, and not two that are sorted and joined; no iterators | The row of two bounds |
| A row's key is decoded only if the statement reads it | The row without the clustering column. Decoding on demand in every statement cost the others up to 6% |
| No capturing lambda or stream for a QUERY or BATCH | The last two rows |
| The statement cache records uses only once it has been half full | Nothing in the profile: 0.15% before and 0.16% after. It spares the shards a shared buffer and a lock |

Together that is about 1.5% of a node on `zolt`, which is below what runs of whole clusters could resolve.

## What lost

**Fewer system calls.** One cluster with data on disk, with variants taking turns every 3 s. They were switches of a few lines, and were not committed.
CPU is given for all five windows, and the other figures are typical ones, per node and second.

| Variant | Iterations | Sends to clients; to peers | CPU per operation, µs | Median operations/s, in all |
|---|---|---|---|---|
| Unchanged | 9,200 | 8,100; 11,400 | 137, 163, 134, 137, 128 | 71,000 |
| An iteration per 250 µs | 6,000 | 7,500; 9,700 | 160, 129, 129, 131, 137 | 67,000 |
| Per 500 µs | 4,200 | 6,800; 7,700 | 147, 139, 131, 129, 124 | 67,000 |
| Per third of the disk's latency, up to 1 ms | 2,800 | 5,100; 5,400 | 137, 128, 117, 138, 125 | 67,000 |
| Responses wait, for up to 1 ms, until they are a sixth of their connection's requests | 14,200 | 4,300; 12,100 | 145, 142, 146, 143, 138 | 69,000 |

A third of the iterations and half of the sends save 6% of the CPU time, and cost as much throughput. The last variant saved the client a tenth of its time, and the node
spent what it saved on more iterations. In memory it changed nothing: 73, 72, 64, 48 and 50 µs, each beside 74, 72, 59, 50 and 48.

| Other option | Result |
|---|---|
| Copying a row's short cells in one loop on local variables | About 6% of a read of 50 rows, for a second copy of `writeCell`. Not committed |
| Pooling the objects of a statement | Not built. Late callbacks are harmless only because an ended attempt is never reused, and the layer's share of young collections is about 0.5% of a node |
| Writing to the descriptor past Netty's pipeline | Not built. Without the pool, the pipeline is 0.3%, and TLS would need a second path |

## What stands in the way

With warm caches and a quiet machine, the layer takes under 1 µs for a prepared statement, and 4 to 7 µs in a loaded node. No method has over 0.6% there, and the largest ones
wait for memory that another thread has written, such as a result's rows. Removing the whole layer would save a tenth of the CPU time.
