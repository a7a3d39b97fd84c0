# Every statement kind beside Cassandra

Three nodes of two CPUs each on a 32-vCPU AMD EPYC virtual machine, at commit 1441405 or earlier, beside [Cassandra 5.0.9](cassandra-reference.md).
Each figure is one short run unless its section says otherwise. Most ran on processors that other jobs shared, with a two-CPU client that limited
Tutti's rate, so the tables compare server CPU per operation in µs. Contention inflated it by up to four times between two runs of a case.

## Statement kinds

The QUORUM columns are from an idle machine with a 12-CPU client. Each ratio is against Cassandra at the same level, from the
journal's earlier run; for QUORUM, against the better of its QUORUM and ALL results.

```sh
tutti bench breadth --hosts "$node1" --server-pid-files "$pid_files" --warm-up 1s --duration 1s
```

| Case | QUORUM ops/s | Ratio | QUORUM µs | Ratio | ONE µs | Ratio | ALL µs | Ratio |
|---|---|---|---|---|---|---|---|---|
| point-read | 197,986 | 11.8 | 28 | 11.4 | 61 | 2.0 | 27 | 11.7 |
| point-read-simple | 243,545 | 18.1 | 12 | 31.9 | 10 | 27.7 | 18 | 20.8 |
| missing-read | 432,346 | 13.4 | 7 | 23.0 | 6 | 16.0 | 10 | 23.2 |
| partition-read | 149,524 | 8.3 | 22 | 14.0 | 9 | 18.8 | 23 | 20.5 |
| slice | 231,414 | 10.7 | 12 | 21.4 | 8 | 16.3 | 21 | 18.7 |
| slice-reversed | 191,897 | 8.0 | 15 | 15.7 | 14 | 10.0 | 26 | 15.7 |
| in-rows | 228,553 | 10.0 | 12 | 20.6 | 11 | 13.3 | 24 | 14.4 |
| in-partitions | 63,088 | 20.7 | 47 | 39.5 | 34 | 39.2 | 92 | 24.9 |
| count | 251,979 | 12.0 | 11 | 24.5 | 9 | 18.1 | 18 | 21.7 |
| wide-point-read | 203,523 | 7.3 | 14 | 13.6 | 14 | 5.5 | 43 | 6.0 |
| wide-slice | 70,314 | 6.0 | 43 | 10.9 | 42 | 5.1 | 132 | 5.2 |
| wide-reversed | 67,115 | 7.5 | 43 | 13.4 | 61 | 3.5 | 164 | 4.0 |
| wide-paging | 6,506 | 10.0 | 437 | 19.2 | 1,132 | 3.2 | 2,120 | 5.4 |
| insert | 148,314 | 16.8 | 27 | 21.9 | 19 | 32.4 | 30 | 21.4 |
| insert-simple | 141,873 | 19.3 | 26 | 27.4 | 43 | 14.6 | 36 | 21.5 |
| update | 146,832 | 17.3 | 30 | 19.7 | 22 | 26.9 | 37 | 21.6 |
| insert-ttl | 155,635 | 18.4 | 18 | 32.8 | 26 | 21.4 | 31 | 21.9 |
| set-add | 136,843 | 23.1 | 26 | 35.6 | 59 | 18.3 | 33 | 28.4 |
| map-put | 144,026 | 23.2 | 29 | 30.8 | 21 | 27.4 | 47 | 19.1 |
| batch | 91,113 | 17.1 | 58 | 17.9 | 58 | 14.2 | 101 | 10.2 |
| batch-partitions | 40,257 | 29.8 | 144 | 25.3 | 184 | 25.9 | 193 | 24.8 |
| delete-row | 145,458 | 16.5 | 32 | 18.5 | 52 | 10.1 | 94 | 9.2 |
| delete-range | 137,931 | 13.5 | 36 | 14.1 | 31 | 15.2 | 30 | 27.5 |
| delete-partition | 152,785 | 15.5 | 32 | 16.4 | 20 | 19.0 | 45 | 15.6 |

`point-read` is the first case of a run, when the client is not compiled yet and requests arrive singly. Its ratio at ONE
reflects that; `point-read-simple` does more work. The cases of the [next section](#scans-deleted-rows-and-large-values)
have their QUORUM figures there. Their ratios at ONE and ALL were 5.2 and 4.7 for `token-scan`, 1.6 and 3.6 for `large-read`,
4.7 and 5.9 for `collection-read`, and 1.3 and 1.9 for `large-insert`.

## Scans, deleted rows and large values

`tutti bench breadth --consistency QUORUM --warm-up 3s --duration 2s`, with three nodes on four shared CPUs and a client on two.
Tutti's three runs each used a new cluster. The ratio is Cassandra's best of three runs over Tutti's median. The client limited
Tutti's rate in all cases but `large-set-*`, so the rates are not compared.

| Case | Tutti µs | Cassandra µs | Ratio |
|---|---|---|---|
| small-table-scan: 200 rows | 553, 458, 524 | 4,072 | 7.8 |
| empty-table-scan | 167, 100, 63 | 443 | 4.4 |
| first-rows-scan: `LIMIT 10` | 137, 100, 60 | 860 | 8.6 |
| distinct-scan: 200 partitions of 500 rows | 1,318, 1,071, 990 | 7,007 | 6.5 |
| token-scan | 606, 366, 360 | 1,469 | 4.0 |
| record-scan | 740, 645, 515 | 5,865 | 9.1 |
| behind-deleted-rows | 23, 21, 19 | 4,163 | 198 |
| behind-deleted-prefixes | 25, 19, 19 | 377 | 20 |
| beside-deleted-ranges | 25, 27, 23 | 305 | 12 |
| queue-head: behind 20,000 deleted rows | 143, 119, 59 | 46,568 | 391 |
| collection-read | 21, 18, 15 | 182 | 10 |
| large-set-read | 564, 540, 586 | 10,428 | 18 |
| large-set-add | 290, 258, 255 | 1,197 | 4.6 |
| book-title-read: a column beside 64 KiB | 21, 18, 14 | 193 | 11 |
| book-title-scan: 200 of them | 1,010, 843, 800 | 13,119 | 16 |
| large-read: 64 KiB | 251, 358, 236 | 1,039 | 4.1 |
| huge-read: 1 MiB | 3,036, 2,193, 2,015 | 9,405 | 4.3 |
| large-insert | 1,271, 1,036, 1,137 | 2,272 | 2.0 |
| huge-insert | 16,965, 14,660, 12,740 | 14,685 | 1.0 |

These figures predate [fragments](../design/large-rows.md), which make `large-set-read` about 40% more expensive and `large-set-add` half as expensive.
The large values of these reads fit the cache. One that does not is loaded for every read of its row, even of the title.

Single runs on the same machines gave ratios of 7.9 for `article-read` and 4.7 for `article-insert` (8 KiB of non-ASCII text),
10 for `static-read`, 35 for `in-100-partitions` and 4.5 for `first-of-each-scan`.

## Other schemas and extreme sizes

The command of the statement kinds, at QUORUM. A full scan of 200,000 rows took Tutti 87 ms of CPU; Cassandra finished none in the window.

| Case | Tutti µs | Cassandra µs | Ratio |
|---|---|---|---|
| wide-count | 58,261 | 629,167 | 10.8 |
| batch-100 | 299 | 5,040 | 16.9 |
| series-latest | 51 | 426 | 8.4 |
| series-window | 108 | 912 | 8.5 |
| record-read | 25 | 332 | 13.2 |
| record-field-read | 19 | 296 | 15.4 |
| tenant-read | 12 | 340 | 27.6 |
| series-append | 41 | 610 | 14.7 |
| record-insert | 100 | 829 | 8.3 |
| record-field-update | 36 | 669 | 18.8 |
| tenant-insert | 32 | 569 | 17.5 |
| hot-partition-insert | 40 | 766 | 18.9 |

## Mixes, sizes and one client

`tutti bench --listeners 10000 --sessions 1 --warm-up 5s --duration 10s`, with these options; the last 5 s:

| Options | Tutti ops/s | µs | Cassandra ops/s | µs |
|---|---|---|---|---|
| `--write-share 0.05` | 63,813 | 23 | 8,195 | 438 |
| `--write-share 0.9` | 73,044 | 31 | 4,432 | 875 |
| `--max-partition-rows 100000 --max-value-bytes 65536` | 78,163 | 23 | 11,202 | 408 |

With `--concurrency 1`, the median read took 0.5 ms and the median write 1.7 ms, against Cassandra's 2.3 and 2.8 ms. The preload of
450,000 rows in batches took 2.8 s against 7.9 s.

## YCSB

`bench/ycsb/run WORKLOAD "$node1" -threads 128 -p recordcount=150000 -p maxexecutiontime=15`; records of 1 KB, QUORUM. For the
load, both stores' compilers were still at work, and Cassandra's nodes shared eight CPUs.

| Workload | Tutti ops/s | µs | Cassandra ops/s | µs | Ratio of CPU |
|---|---|---|---|---|---|
| `load` | 8,948 | 142 | 4,288 | 1,075 | 7.6 |
| `a`, half updates | 18,588 | 77 | 5,607 | 671 | 8.7 |
| `c`, reads | 20,186 | 41 | 7,782 | 376 | 9.2 |
| `e`, scans | 1,574 | 1,480 | 572 | 5,060 | 3.4 |

## A node in 512 MiB

Set `TUTTI_HEAP_SIZE=256m`. The peak resident size was 447 MiB under `zolt` and 495 MiB with 1 MiB values. A heap of 128 MiB
serves `zolt` too, but large values and concurrent scans slow it severely.

## Restart after SIGKILL

| Node, killed at saturation | Log replayed | Client port open |
|---|---|---|
| Alone, with 95 MB in its memtables | 2.2 s | 4.4 s |
| One of three, with 17 MB, on oversubscribed processors | 1 s | 20 s, of which 12 s were the [warm-up](../../docs/reference/configuration.md#warm-up) |

## Large sets after fragments

With rows stored as fragments, reading a whole set of 200,000 elements costs about 1.4 times as much as in release 0.1.0, and adding to it a seventieth.
