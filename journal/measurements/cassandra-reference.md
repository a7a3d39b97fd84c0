# Cassandra as the reference

## Problem

The headline ratio divides by Cassandra's saturation throughput, so a cold or badly tuned Cassandra would flatter it.

**Result: 11,530 to 12,293 operations/s on three 2-core nodes, at 421 to 453 µs of server CPU per operation.** Ten times
the best run is 123,000 operations/s.

## Method

Apache Cassandra 5.0.9 on Java 17. A shared 32-vCPU AMD EPYC virtual machine, one disk, loopback; the data fits in memory.
Three nodes in three racks had two CPUs each and the client twelve others. Builds and tests kept the remaining 14 CPUs
busy throughout, which may have lowered the figures: repeat the measurement next to any run that is compared with it.

| Setting | Value |
|---|---|
| Durability | `commitlog_sync: batch`, direct I/O |
| JVM | G1, 4 GiB heap, pre-touched, huge pages |
| Threads | `native_transport_max_threads: 16`, `concurrent_writes: 32`, `concurrent_reads: 8` |
| Storage | Trie memtables off heap, BTI SSTables, unified compaction (T4), LZ4 with 4 KiB chunks |

The nodes shared 15 CPUs for the preload (97 s) and 60 s of saturation, so that the JIT compiler could finish. They were
then pinned to two each with `taskset -a -p`. The first 10 s on 15 CPUs ran at 5,900 operations/s and the last at 20,200.

```sh
options=(--hosts "$node1" --seed 11 --sessions 2 --server-pid-files "$pid_files" --read-back none
  --table-options "compression = {'class': 'LZ4Compressor', 'chunk_length_in_kb': 4}")
tutti bench "${options[@]}" --warm-up 0 --duration 60s                                # preload and warm-up
tutti bench "${options[@]}" --no-preload --warm-up 10s --duration 30s                 # saturation
tutti bench "${options[@]}" --no-preload --warm-up 10s --duration 30s --rate 4000     # fixed rate
```

## The `zolt` workload

Every run made is listed; the three rates alternated. There was no error and no wrong answer. Latencies are
p50 / p99 / p99.9 in ms. The last column is the higher of read and write p99 in each 10-second window.

| Load | ops/s | CPU µs/op | Reads | Writes | p99 by window |
|---|---|---|---|---|---|
| saturation, 512 in flight | 12,293 | 421 | 40.4 / 65.5 / 143.4 | 42.0 / 67.6 / 145.4 | 68.1, 87.0, 64.0 |
| saturation, 512 in flight | 11,530 | 453 | 43.0 / 71.7 / 139.3 | 44.8 / 72.7 / 140.3 | 70.7, 71.2, 74.8 |
| saturation, 512 in flight | 11,719 | 447 | 41.5 / 85.0 / 140.3 | 44.0 / 85.5 / 143.4 | 71.7, 67.1, 106.5 |
| saturation, 128 in flight | 10,956 | 475 | 10.2 / 24.8 / 43.0 | 12.7 / 28.3 / 49.4 | 30.0, 27.8, 27.0 |
| saturation, 2,048 in flight | 11,729 | 445 | 174.1 / 242.7 / 274.4 | 176.1 / 246.8 / 276.5 | 245.8, 250.9, 245.8 |
| 2,000/s | 2,001 | 1,671 | 1.5 / 3.7 / 14.3 | 2.0 / 4.9 / 10.3 | 4.0, 4.4, 6.0 |
| 2,000/s | 2,001 | 1,648 | 1.4 / 3.9 / 7.3 | 1.9 / 5.1 / 7.5 | 3.6, 4.3, 5.9 |
| 2,000/s | 2,001 | 1,611 | 1.3 / 2.9 / 6.6 | 1.8 / 4.2 / 7.5 | 3.2, 5.0, 3.9 |
| 4,000/s | 3,987 | 1,064 | 1.5 / 3.3 / 12.0 | 2.0 / 4.4 / 7.3 | 4.8, 4.8, 3.5 |
| 4,000/s | 3,987 | 1,046 | 1.5 / 8.9 / 17.2 | 2.0 / 13.0 / 21.2 | 16.9, 5.2, 3.6 |
| 4,000/s | 3,987 | 1,092 | 2.4 / 10.0 / 18.6 | 3.7 / 13.2 / 23.2 | 14.4, 14.8, 10.4 |
| 8,000/s | 7,963 | 621 | 2.1 / 7.4 / 15.8 | 2.9 / 9.2 / 16.3 | 7.6, 7.4, 10.8 |
| 8,000/s | 7,963 | 618 | 2.0 / 6.4 / 12.3 | 2.9 / 8.2 / 16.4 | 7.3, 6.9, 9.8 |
| 8,000/s | 7,962 | 620 | 4.5 / 17.4 / 29.4 | 6.2 / 20.7 / 31.0 | 19.8, 17.8, 23.3 |

The throughput hardly depends on the number of requests in flight. The client's heap was not pre-touched in these runs,
which can add to the tails at the fixed rates.

## Breadth

`tutti bench breadth --sessions 2 --consistency LEVEL --warm-up 1s --duration 2s`, with the same table options and 256
requests in flight, after a pass of 2 s per case on 15 CPUs. This is one short run per cell, and the rarer code paths may
not have been fully compiled, so a ratio near a target needs longer runs of that case. Each level has operations/s and
server CPU in µs per operation.

| Case | ONE | CPU | QUORUM | CPU | ALL | CPU |
|---|---|---|---|---|---|---|
| point-read | 40,806 | 122 | 13,513 | 428 | 16,810 | 320 |
| point-read-simple | 18,445 | 263 | 8,256 | 717 | 13,439 | 382 |
| missing-read | 53,804 | 88 | 32,269 | 161 | 23,701 | 223 |
| partition-read | 29,978 | 169 | 18,085 | 308 | 11,739 | 469 |
| slice | 39,683 | 129 | 21,558 | 257 | 13,792 | 388 |
| slice-reversed | 38,351 | 135 | 23,963 | 236 | 13,180 | 404 |
| in-rows | 35,340 | 145 | 22,858 | 247 | 16,021 | 342 |
| in-partitions | 3,884 | 1,332 | 3,052 | 1,857 | 2,395 | 2,294 |
| count | 31,828 | 161 | 20,979 | 270 | 13,770 | 398 |
| token-scan | 4,375 | 1,189 | 2,174 | 2,716 | 1,912 | 2,905 |
| wide-point-read | 63,536 | 77 | 27,852 | 190 | 21,613 | 259 |
| wide-slice | 22,529 | 217 | 11,626 | 468 | 8,056 | 684 |
| wide-reversed | 23,122 | 211 | 9,008 | 574 | 8,598 | 653 |
| wide-paging | 1,356 | 3,597 | 651 | 8,381 | 496 | 11,421 |
| large-read | 24,664 | 191 | 7,413 | 715 | 5,915 | 896 |
| collection-read | 61,039 | 76 | 28,984 | 182 | 20,155 | 272 |
| insert | 7,309 | 618 | 8,830 | 592 | 7,993 | 649 |
| insert-simple | 7,305 | 626 | 7,338 | 712 | 6,763 | 778 |
| update | 7,462 | 587 | 8,472 | 591 | 6,624 | 802 |
| insert-ttl | 8,243 | 551 | 8,473 | 590 | 7,703 | 672 |
| large-insert | 3,128 | 1,858 | 1,586 | 3,528 | 1,662 | 3,330 |
| set-add | 5,288 | 1,072 | 5,687 | 957 | 5,933 | 924 |
| map-put | 8,370 | 564 | 3,435 | 1,674 | 6,216 | 893 |
| batch | 5,782 | 830 | 5,327 | 1,039 | 5,297 | 1,035 |
| batch-partitions | 1,032 | 4,758 | 1,353 | 3,647 | 1,157 | 4,788 |
| delete-row | 9,300 | 527 | 8,797 | 593 | 6,047 | 871 |
| delete-range | 10,852 | 473 | 10,233 | 507 | 6,304 | 830 |
| delete-partition | 13,765 | 373 | 9,872 | 525 | 7,345 | 707 |

Some QUORUM cells are below their ALL cells, most clearly `point-read`, `point-read-simple` and `map-put`. QUORUM ran
first, directly after the warm-up's writes; the cause was not investigated. Use the higher of the two as the reference.
