# The second replica answers from memory

## Problem

Both replicas of a QUORUM read fetched the partition from their disks. With three nodes of four CPUs and eight times as much
data as memory, commit 052ba24f made 2.1 disk reads per read with uniform keys, healthy and with a node down, and 0.9 to 1.0
with Zipf keys. An operation cost 155 to 224 µs of CPU, against 15 in memory, and the shared disk ended near 90,000 reads/s.

A partition that misses the cache has almost never changed in the last seconds, and the repair rounds already prove that
older data is equal. By calculation, at Zolt's scale that covers 99% of the reads that miss the cache, and 31% of all reads
under Zipf. [A read](../../docs/internals/read.md#confirming-from-memory) describes the result.

## What proves two copies equal

| Option | Verdict |
|---|---|
| Read leases | Rejected: a frozen clock would return stale rows |
| Counters of writes, sampled at each round | Wrong: the sample includes writes above the closed timestamp, which the peer may lack |
| The complete HLC time alone | Safe, but it stands still while a replica is down, which is when disks are busiest |
| Pair watermarks without import tokens | Wrong: a read repair from a third replica, which then dies, makes a later read go backwards |
| Only that the answer covers the second replica | Wrong: the second replica must also hold the answer, or a later read goes backwards |
| **Each side's greatest HLC time is at or below the other's bound; a pair watermark needs matching import tokens** | Chosen. It is the condition under which a pull sends nothing |

A model of random interleavings found no violation of the chosen rule in 584,000 confirmations, with three and five replicas,
restarts and outages. It had no overwrites, purging, rollbacks or moves. The simulator has those.

## Who checks the proof

The first design had the coordinating replica send its summary, and the second replica decide. That serves no coordinator
that is not a replica, which at 150 nodes is every coordinator of a client that is not token-aware.

| Option for a remote source | Verdict |
|---|---|
| Read at one replica, then send its summary to the next | Two round trips for every read |
| Always ask for a summary first, and for rows if it fails | Two round trips for every hot partition |
| **Ask both at once. The second reads unless its own bound is 1.5 s above the partition** | One round trip, unless the guess is wrong |

So every replica returns its summary, and only the coordinator decides. The source's summary in a request is a hint that
saves a second request. One rule in one class then covers both kinds of coordinator, hedges, ALL and five replicas. A guess
can stay wrong, as when import tokens differ during an outage, so each route limits second requests to 1% of its reads.

## The greatest HLC time per partition

| Option | Verdict |
|---|---|
| The memtables' times, and each file's | Every flush would raise all partitions of its ranges for 3 s |
| One slot per hash, 4 MiB | By calculation 8% of cold reads collide, at 10,000 writes/s per shard and a lag of 4 s |
| **Buckets of eight entries with fingerprints, up to 4 MiB; the oldest entry bounds all evicted ones** | A bucket fails only with eight recent partitions: 5% of cold reads at 65,000 writes/s |

The files needed no change. Their summaries have the greatest HLC time, which becomes the floor of their ranges.

## Overrides

`trust-disk --accept-data-loss` counts a copy as complete although it lacks rows. The first design marked each such range
until its audit. But a snapshot passes the false complete HLC time to new replicas, so the mark would have to be stored,
resharded and inherited. The metadata already records every accepted loss until `tutti clear-data-loss`, so that record now
stops all confirmations. It costs a second disk read everywhere until the operator has dealt with the loss.

## Measurements

Three nodes with one CPU and 600 MiB each, 760 MB of aged `zolt` files per node, uniform keys, QUORUM, and a client on the
same three CPUs. The builds alternated three times on copies of the same files. The new one is commit 5ae1077f, before
io_uring and the new file format. The first runs offered 4,000 operations/s, which overloaded both builds, and the later ones
2,000. No answer was wrong.

| Replica reads that waited for the disk, per client read | 052ba24f | With confirmations | Share |
|---|---|---|---|
| Healthy | 1.91, 1.72 (overloaded), 1.91 | 0.95, 0.95, 0.95 | 50% |
| One node down | 1.83, 1.97, 1.75 | 0.94, 0.94, 0.93 | 51% |
| The 10 s after its return | 2.02, 1.97 | 0.97, 0.98 | 49% |

98.5 to 98.8% of the reads were confirmed, 0.8% sampled, and 0.4% had a recent write. Each series lost one sample of the
return, because the load ended first. Data and index blocks per read fell less: from 2.8-3.3 to 1.5-1.6 healthy, and from 2.3-2.5 to 1.4-1.5
with a node down, which is 60%. These runs began with cold index caches, whose loads do not halve. With the files in the page
cache, both builds read 1.12 blocks per replica read. Latency and CPU at this size say nothing, since the JIT compiler shared the CPU.

With two replicas on three nodes and a client that is not token-aware, 98% of the reads were confirmed, without a second request.

In memory, a patched build switched confirmations on and off every 250 ms at saturation. Each figure is one period of 20 s.
Phases of 5 s had given only noise of ±20%.

| Server CPU per operation, with confirmations | Periods |
|---|---|
| Uniform keys, 10% writes | −4.0, −4.6, −0.4, −5.0% |
| Zipf keys, 27% writes | +4.3, −0.8, +3.8% |

A cost model in which every read was confirmed had promised 13%. Under Zipf only a quarter of the reads are confirmed, and the others
paid for a summary. A partition with an atom above the closed timestamp now gets a constant summary, without a look at its range.
That was not measured again.
The table's upkeep, which both sides of that comparison paid, is 0.8% of a shard's CPU in a profile. The same profile has no
single large cost in the read path: the largest are the prefetch of cached rows (6%), building results (7%) and hashing them (2%).

In the simulator, about 115 reads per seed are confirmed, an eighth of all checked reads. Without one of the two directions of the
proof, or one source of the greatest HLC time, a run fails within 30 seeds.

## Wrong guesses

- The two import tokens of a pair were first combined by a sum, which is enough for random tokens. Tokens became counters in
  another commit of the same hour. After each survivor had imported once from the third replica, the sums matched again, and a
  replica confirmed a row that it lacked. No seed had found that; reading the other commit did. They are now hashed.
- Taking a confirmation for an empty answer went unnoticed in 150 seeds, because the merge then repairs the answer. It is wrong
  only if the source is slow and the hedge reaches a stale replica, which now has a scenario.
- The planned check that neither partition changed during a sampled read is unnecessary. Each answer comes with the summary of
  its own view.
- The table first took a 32nd of the memtable's size, and was measured only at low rates. Three nodes of four CPUs with small heaps then
  made 1.26 disk reads per read at 40,000 operations/s, and 1.7 to 1.9 from 55,000 on, also with a node down. By calculation a table of 128 KiB fails
  45% of cold reads at 3,700 writes/s per shard. It now takes a quarter, up to 4 MiB. Neither that cause nor the remedy is measured yet.

## Known limits

- While a replica rebuilds, the complete HLC time stands still, and a pull from that replica that brings any row changes the
  import tokens of all ranges in its batch. The other two then confirm only what is older than the stall, until they next pull
  from each other. The same holds for five replicas with one down. Pulling at every change of a token would scan the whole
  stall each time. A second table with the HLC times of imported atoms would confine the effect to the imported partitions.
- A partition of which one replica has silently lost rows was masked by every read's merge. Now 1 read in 127 notices it, and
  raises an alert.
