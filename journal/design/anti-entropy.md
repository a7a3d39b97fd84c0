# Anti-entropy rounds and transfers

**Problem.** Copies must converge within seconds at a cost that follows change, and purging and readiness must be able
to rely on the result. The starting design had one durable watermark per pair and range, a symmetric round, and sums per
second of stamp. It had been modelled for one cell, without crashes or ring changes. The result is described in
`docs/internals/anti-entropy.md`.

## Choices

| Starting design | Built | Why |
|---|---|---|
| One symmetric round per pair | Two independent directions; the responder only reads memory | No two-sided commit, no initiator election, and one pull serves repair, read repair, fills and the audit |
| Sums per second over `(W, F]` | A running total per range; the puller stores the difference to its peer's | A window of hours needs no more memory than one of seconds: 24 sealed buckets per keyspace |
| Durable pair watermarks | Only the complete stamp and the range watermark are durable | A restart loses the totals and forces a scan anyway. The state is a few runs per keyspace |
| Drop late repair atoms on arrival | The receiver names the lower bound, and pins purging while it pulls | Rows arrive only as responses. Dropping on arrival misses a file that is staged before a purge and committed after it |
| A Merkle tree over the window | Leaves per page, then row hashes for the leaves that differ | One round trip per page and constant memory. 20 missing rows of 2,000 cost under 4,000 digest bytes (`TransferTest`) |
| A separate snapshot protocol | A pull with no lower bound, which adopts the source's complete stamp | The same rule lets a backlog come from one peer |

## Counterexamples found by reasoning

1. **The pair watermark does not bound read repair.** X and Y are synced to 100 while Z, cut off, holds `b` at stamp 95.
   Z returns and X imports `b`. A read of X and Y repairs Y above 100, sends nothing, and returns `b` from a minority.
   The same gap can expose half a write. The source now changes a token per peer on each third-party import, and the
   pair watermark applies only while the token is unchanged.
2. **One round after a restart is not enough.** X acknowledges `w`, is rolled back, restarts and syncs with Y. Then `w`
   reaches Y, the client gets its majority, and X and Z do not have it. Confirmation now needs the peers' seals to pass
   the start time plus the clock offset. That costs about 4 s per restart.
3. **An atom can lose its origin.** X admits `b`, Y imports it, and X's disk is lost. No replica's totals contain `b`, so
   Z never pulls it. Progress over a link now counts only while the peer is known to be intact, and the end of a
   rebuild, like a change of replicas, makes every peer scan again.
4. **A new member can admit what no round looks for.** Its seal may be below the others' complete stamps. It now seals at
   a current replica's seal and discards up to there. It may have acknowledged some of that, so the fill must reach the
   same stamp at its sources.
5. **A rebuild can race with a purge.** A peer that still caches the old complete stamp of the rebuilding replica can
   purge a tombstone that the snapshot did not have. Every pull and round now checks the peer's watermark against the
   receiver's complete stamp, which also detects a rollback without a witness.
6. **Two wrong clocks drag a pair's seal.** "The lower of the two clocks" is a year ahead if both are. The seal now
   follows the monotonic clock.
7. **A changed grace period is not adopted everywhere at once.** Either direction let a write slip under a purged
   tombstone; hence the fence and the floor in `PurgeRules`.
8. **A rebuild could restart forever.** It discarded up to the first peer's watermark, and a second peer's slightly
   higher one then looked like another loss. It now keeps the highest that it has seen.

## Bugs found by running

| Found by | Bug | Fix |
|---|---|---|
| Simulator: "a former owner keeps data" | A transfer committed its file after the range had moved away and been discarded | Running imports are counted per range, beyond the life of the replica, and cleanup waits for them |
| `ReadinessTest` | An idle peer witnessed a writing shard only every 4 s, so a rollback of that length went unnoticed | Round requests carry the position too |
| Debug log of a real cluster | Totals started at random values, so all six pairs of a new keyspace scanned its first 900,000 rows, for 23 s | Copies that have been empty since the keyspace was created start at zero |
| Simulator: "read went backwards" | A read saw an atom at a filling replica, which discarded it before the read repair pulled from there; the repair succeeded without it | Such a replica does not answer while it holds atoms that it may discard |
| 15 nodes joining 150 under load | That fix failed 0.5% of requests for 10 s: cold joiners took that long to finish one flush per peer's seal | One discard serves all ranges, and reads and read repairs wait up to 1.5 s for it. Not measured again at that size |
| Simulator: a watermark stopped | Microseconds derived from a monotonic clock that overflowed put the seal clock 17 years back | It counts from its own creation |
| Power loss of six loaded machines | Ranges stayed unreadable for a minute, since the pulls that confirm them were paced | A pull is not paced while its range has no read quorum |

## Catch-up speed

Three nodes with two virtual CPUs each, 20,000 operations/s of live load, 3 million missed rows of 70 bytes, on a host
whose other work kept the healthy p99 at 3 to 6 ms. One run per line, so differences under 30% mean nothing.

| Change | Rows/s into the returning node |
|---|---|
| First version | 160,000 |
| Background time shared by weight, 3:1 over compaction, instead of by turns | 145,000 |

The guess behind the second line was that each page waited for three compaction slices. It was wrong as the main cause.
Logging each slice showed the receiver at 0.35 µs of CPU per row and the sources at about 0.5 µs, so the path could move
two million rows a second. But the latency controller sat at its floor of 0.2, charged elapsed time, and ran threads at
nice 19, so repair got 6 to 11% of a core. On a busy single core it got 1.5%, and a returned rack never caught up. The
scheduler now charges CPU time at a higher priority. The weights stay, because with them repair has three quarters of the
floor while compaction is busy with the ingested files.

With skewed writes the cost is elsewhere. In a profile of 700,000 missed writes, which merge into 270,000 rows, a third
to a half of the scan time went to sorting memtable partitions that had no recent atom, and half of all convergence time
was spent on the event loop in passes over 4,096 ranges. Memtable slots now hold their greatest stamp, the encoder
visits each range once, and one pass finds the ranges with work. These were measured only together; see
`docs/internals/anti-entropy.md`.

A returning replica waits at most 3 s for its peers to pull first. In these runs they took 5 to 10 s, because the
returning JVM was cold, so the first 16 to 350 ranges of the backlog were scanned by a second pair.

With the new scheduler and still at its floor, 20 million rows arrived at 160,000 rows/s, so 140 million would take 15
minutes, not 5. An unloaded fill ran at 735,000 rows/s. A higher floor while a backlog exists is the untried next step;
it needs a quiet machine, since its price is paid in p99.

The same run made `tutti status` warn of a damaged disk: the audit counted every row that it received, writes in flight
included. It now counts only partitions that have no atom above the watermark on either side.

## Scanning the backlog once, and short tasks on the loop

A profile of a survivor during a catch-up at 90,000 operations/s, on a busy host, and what was done about each item. The
later profile is of a catch-up at 70,000/s. The changes were measured together, but each has its own frames in the profile.

| Finding | Change | Afterwards |
|---|---|---|
| The returning node waited a fixed 3 s for its peers, which a cold JVM always exceeded. It then pulled most ranges from both peers, and the survivors scanned them between themselves: 2.1 s of background CPU | It waits while they make progress, judged by their reported complete stamps. A served pull was the wrong signal, since it does not mean that the peer is complete yet | 0.9 s; 20 million rows scan 1.4 GB, their own size |
| A round held the loop for 1.8 ms on each side, and a tick for over 2 ms: cache misses over 4,096 ranges | Rounds, sweeps and saves take 512 ranges per task (abe94da, 22d92d7) | About 0.2 ms per slice of a sweep, as a mean from the profile |
| Looking up a range's readiness was 3% of the loop, all cache misses | A bit set of settled ranges | Under 0.5% |
| A repair of 128 KiB became a file, which evicts its ranges from a serving replica's cache | Serving replicas use the log up to 2 MiB | Not measured |
| Memtable scans loaded every slot's reference through the collector's barrier | They test the stamp first | 371 ms to 61 ms, with the first change |
| Read repairs of hot partitions were 9% of the loop | See [read-repair.md](read-repair.md) | 32 repairs in a catch-up |

Starting a pull of 512 ranges still takes about 1 ms, some 25 times per catch-up, because that code is cold. The publication
of durable stamps took 180 µs at the median and 940 at the 90th percentile, and is now sliced too. The status is still one pass.

Two more limits were in the scheduler and in compaction; see [background-scheduler.md](background-scheduler.md). What
remains per row is 0.37 µs at the receiver, over half of it LZ4. Copying compressed blocks would remove most of that, but
needs a source file that requires no merge and no filter, and was not tried.

## Where a fill's time goes

Profiles of a fourth node's fill of 2 GB, and of one of its sources, at 20,000 to 30,000 operations/s on a busy host:

| Receiver | Share | Source | Share |
|---|---|---|---|
| Compressing file blocks | 35% | Scanning and merging | 46% |
| The file's summary | 19% | Compressing pages | 39% |
| Writing | 12% | Hashing rows | 9% |
| Decompressing pages | 10% | | |

| Finding | Change | Afterwards |
|---|---|---|
| Batches of a million rows became files of 37 MB, which were merged at 24: 1.7 of 2.2 GB were written twice | Batches grow to a quarter of what has arrived (91abb5e) | 2 GB need no merge, and 216 million rows left 16 files. A fill of 4 GB by four pulls apparently still began one |
| 100 read repairs a second went into the new node. One late answer of a retained replica had sent reads to it | Joining and leaving replicas rank below a slow one (c6c7ee0) | Not counted again; p99 did not visibly change |
| A snapshot's source tested every atom against a bound of zero: a ninth of its time | No bound is passed | Not measured apart |

The rate did not rise measurably: 55 to 95 MB/s, against 45 to 130 in runs before, in which the growth of the directory also
counted the merge. The guess was that wasted work limited it. More likely the scheduler does: the receiver's background
threads used 0.4 to 0.7 CPUs, and a cold JVM's requests are slow with or without them. That was not isolated. Sending compressed
blocks as they are would cut the CPU time at both ends by more than half, and is still untried.

## Reading behind tombstones

The first 50 live rows behind 100,000 deleted ones took 74 ms at the median: 25 quorum reads, since a read ended after 4,096
examined rows. Tombstones that every replica has are omitted from the answer and cost no memory, so they now have their
own limit of 131,072. The median is 13 ms.

## Errors while a node joins

`tutti bench fill` failed requests for 5 to 10 s. The warm-up is sized by the node's load as a replica, but a joining node gets
ranges only once it serves, so it opens its client port cold and takes its share of the clients at once. At 40,000
operations/s on a busy host:

| Variant | Failed requests |
|---|---|
| As built, two runs | 2,600 and 27,000, all `Overloaded` |
| Waiting 5 s for traffic, which cannot come | 4,400, mostly `ReadFailure` and `WriteFailure`; why these was not examined |
| A full warm-up whenever a node joins a cluster that has tables | None, in one run; p99 still reached 370 ms, and the join took 33 s instead of 17 |

The last variant was adopted, although it delays every join; see [warm-up.md](warm-up.md).
