# Reads of partitions that are being written

## Problem

Under the `zolt` load on a healthy cluster, 3.8% of all reads made a replica pull a partition (58,420 of 1,551,212 on
one coordinator). A pull costs two RPCs, a scan and a sync. Reads had a worse p99 than writes, which should be impossible
for data in memory, and the metric `tutti_read_repairs_total` showed why.

A replica shows a write only once it is durable, so replicas of a hot row disagree for about a millisecond after each
write. With Zipf 0.99 keys at 125,000 operations/s, that is about 3% of reads by arithmetic. The lagging replica was read
again after its pending syncs. By then a later write had often overwritten the atom. An overwritten atom does not prove
that the replica has the rest of that write, so the replica pulled the partition. The slower the node, the more often.

## Options

| Option | Verdict |
|---|---|
| Accept an atom that supersedes the missing one | A client could see one row of a batch and then miss another. The simulator had found exactly that |
| Mark single-row writes, for which superseding is enough | Needs a bit in the stored format |
| Return the stamps of the replica's recent writes | Two coordinators can give the same stamp, so it is not exact |
| **Send the missing atoms; the replica looks for them in its answer and its last 8,192 writes** | Exact, and no rows come back |

The same history tells whether the partition has a pending write at all, so most confirmations no longer wait for a sync.

Alone, this cut pulls from 3.8% to 0.05% of reads (250 of 489,069) at saturation with 512 requests in flight.

## It was not enough: a state that fed itself

Started cold at a fixed 125,000 operations/s, three one-shard nodes fell behind and never recovered: p50 190 ms, 445,000
pulls on one node, and refusals until the run ended. My first guess was that the history, then 1,024 writes, was shorter
than the queues. Lengthening it was right, but the run above already had 8,192.

A write needs only two replicas, so nothing slows writers down for the third. Its loop read as much from each client as
from each peer, so its backlog of live writes grew. As a coordinator it then read its own stale copy, found a mismatch,
and pulled writes that were already waiting in its socket, which slowed it further. Two changes:

- A loop reads up to 16 times from a peer in an iteration, and twice from a client. Admitted work comes before new work.
- If a replica lacks a write younger than the request timeout, the read asks the other replicas first. One of them has
  it if it was acknowledged. The lagging replica pulls only if it still lacks the write when asked a second time.

Together: 7 pulls in 889,556 reads, with a node killed in mid-run. They were not measured apart.

## The confirmations themselves

With a rack down at 130,000 operations/s, the survivors still collapsed for a second at a time. Stacks taken during long
iterations had over a quarter of their time in merging, subtracting and confirming. The longer an iteration, the more reads
of a hot partition meet a write in flight, and each cost tens of microseconds, so a short stall fed itself. Commit 6d4a8de:

- Merge and subtraction skip rows with identical bytes instead of comparing their atoms.
- The history is chained by partition and filtered by stamp. It had been scanned whole, 8,192 entries for a miss.
- Equal reads of one batch share a request. Joining a request that has *started* would save more, but its answer could
  predate a write that was acknowledged before the later read arrived.
- Reads start in batches, after a pass that loads their cache entries. In a loop that alternated both ways in one process,
  over 600,000 partitions with Zipf keys, a cached read took 876 ns instead of 1,154. Huge pages made that 695 instead of 882
  under the parallel collector, but ZGC gets none by default.

Together they did **not** raise the saturation of two survivors at 384 requests in flight: 126,000, 146,000 and 159,000
operations/s against 146,000, 145,000 and 164,000, alternating, the first on a disturbed host. Few reads mismatch at that
depth. Their purpose is the recovery from a stall, which was not measured apart from the [affinity](affinity.md).
