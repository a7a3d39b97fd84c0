# Large values stopped a node with a small heap

**Found by** a model's reading of [the memory budget](../../design/memory-budget.md), and shown by a model-run test on three real nodes with 512 MiB and one shard each.

**How it showed.** Through each node, clients wrote values of 15 MiB to two columns of four rows, updated a small column at ONE, and read those rows at QUORUM or `ALL`.
One node was paused for 6 s in every 18. All shared three cores, so most of the reads failed with every build.

| Build | Runs of 150 s that ended in `OutOfMemoryError` | Live at the exit |
|---|---|---|
| Commit 61a81f0f | 4 of 5, after 31 to 84 s | 322 to 449 MiB |
| Without the stale references | 2 of 2 | 423 and 449 MiB |
| With `OverdraftLimiter` too | 0 of 4 | |

A further run of 400 s had no exit, and its copies were identical after a repair of 6 s. On commit f5969414, `tutti bench hostile --duration 60m --seed 260` passed with the same heaps:
no exit, no wrong answer, and all 99,093 requests of the well-behaved client succeeded, with a p99 of 354 ms. With `--seed 280` on 58aefeeb, on two cores per node, it passed again: one of that client's 86,752 requests timed out, and the p99 was 477 ms.

**Cause.** A reservation above its pool ran alone only within that pool. A read, both ends of transfers and a compaction each held four to eight copies of a value.
Up to 120 MiB more was reserved by nothing: finished reads that a local read or a waiting merge retained, the last write in the cache's splice, the hints' merger and
the coordinator's message buffer, and flushed memtables under scans.

**Fix.** Two pools at a time may be far above their size, and more only within a total. One would deadlock, since a coordinator needs its replicas, a source its target, and a
target compaction. Two suffice for each of these, and every other wait of a holder has a timeout; a merge of answers and a compilation got one. The stale
references are dropped, a merge that equals an answer shares its bytes, and a scan reserves each memtable's large value.

**Cost.** At 512 MiB, a read of a value above about 8 MiB fails if transfers or compactions of such values occupy both turns for seconds, and those wait for each other.
With a tenth of the large writes, no pause and only QUORUM, 164 of 182 reads succeeded before and 150 of 176 after (one run each).
During a catch-up of such rows, a second model-run test saw 17 of 39 reads of 30 MiB succeed, against 224 of 234 before; the catch-up took 32 s, against over 120 s.
A restore and a `snapshot --keyspace` of such values each occupy a turn too.
The shared parts of all pools have one lock. A write above 16 KiB always evicts its partition from the cache of small partitions.

**Memtables under scans.** Each open scan still retained up to three flushed memtables. Reserving those would make ordinary transfers take turns on every heap. A flush now hands its
files to the open scans, which release the memtable and continue there at their next partition. That costs a scan further block reads, and keeps those files on the disk until it ends.

**Hot ranges.** A scan retains what the memtable had of its current table and range until it leaves its partition, which for one hot partition can be the whole memtable.
It now reserves its largest range of 4 MiB or more. Ordinary ranges hold some hundred KiB, so only the transfers of a hot one take turns.

**Messages between nodes** were limited per connection only. A frame above 1 MiB now reserves from `PEER_INPUT` before its buffer is allocated, and its socket is not read until then.
The pool comes on top of the others, since this memory was in use before. A holder whose peer sends nothing for the failure timeout is closed, and a waiter sends heartbeats. A stalled holder [gives way to waiters](stalled-peer-frames.md).
Reserving in `REQUEST` was rejected, because a stalled peer would block the clients' large writes. A forced reservation would bound nothing.

`bench hostile --cases '(huge|large)_writes' --duration 15s` passed twice with each build, alternately, on three nodes of 512 MiB that shared three processors with the client.
Before, 3,195 and 2,796 large writes succeeded, and the other client's p99 was 455 and 487 ms. With both changes those were 3,543 and 2,643, and 385 and 655 ms. So these runs show no cost, and no run showed the exhaustion.

**Not a proof of a bound.** A range can grow after a scan has reserved. A scan also keeps a memtable if a discard deletes one of the flushed files at once.

**Tests.** `OverdraftLimiterTest`, `ScanAcrossFlushTest`, `LargeValueRetentionTest` and `LargeReadTest.stopsWaitingForMergeMemoryAtTheTimeout`. `InternodeNetworkTest.reservesLargeMessageFromPeer` and the two after it.

## Earlier attempts to show it

`tutti bench hostile` against three nodes with 512 MiB and one shard each. They shared three cores with the client, and at times with builds, so many hostile requests timed out.

| Seed | Minutes of combinations | Cases | Exits, wrong answers | Bystander: succeeded, timed out |
|---|---|---|---|---|
| 17 | 20 | All | 0 | 21,876, 2 |
| 1 | 15 | Huge values, large writes and maps, long statements | 0 | 5,680, 15 |
| 54 | 8 | All | 0 | Passed |
| 55 | 2 | All | 0 | Passed |

The 406 `WriteFailure`s that [seed 17 once gave](../../design/merge-memory.md) did not recur.
