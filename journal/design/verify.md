# Verifying copies under load

## Problem

At 1.1 million operations/s, `tutti verify` reported four differences in hot partitions, and none a minute later. It reread a
differing row 25 times and waited for one moment at which all replicas agreed. A row that always has a write in flight has no
such moment. After 64 differences it also counted further suspects without a recheck.

## Options

| Option | Outcome |
|---|---|
| More attempts | Lowers the rate of false reports, and never to zero |
| Compare only atoms below the range watermark | The watermark stalls exactly when copies differ, so missed writes would pass |
| Hash only the live atoms stamped before the start | Hot rows have none. But an old atom still vanishes from one replica first when it is overwritten, so a difference is proven only by staying the same. Kept for the first pass and for rows above 1 MiB |
| Merge the others' atoms from before the start into each copy, and require that its live atoms stay the same | Chosen. A copy only ever grows in the merge order, so the reads need not be simultaneous |

A write from just before the start may be in flight, or refused and waiting for a round. A copy therefore has 10 s to get it, once
per verification and not per partition, and only a run that finds a difference waits.

`WithoutAntiEntropyTest` overwrites one of 20 rows every 2 ms on a network with up to 100 ms of delay, with and without a missed delete
in the same partition. Its first version wrote one row, whose copies were equal often enough to pass without the cutoff.
