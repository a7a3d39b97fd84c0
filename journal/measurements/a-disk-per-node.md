# Data ten times memory, with a disk for each node

## The question

[On one machine](ten-times-memory.md), three nodes share a disk that saturates near 95,000 reads/s. That hides their saturation rate, and their shards poll while they wait,
which hides the CPU time per operation. The only run of Cassandra lost 41% of its time to the hypervisor, and commit 052ba24f never had the same rows.

With a disk for each node, what are the saturation rate, the CPU time per operation and the disk reads per QUORUM read of the three systems?
The goals are 8 times Cassandra's rate unless the disk is the limit, 60 µs, and 55% of the disk reads of 052ba24f.

It takes three server machines of four processors, and two generators. The three data sets do not fit on one disk of 32 GiB, so 052ba24f needs three more servers.

## The answer

| With uniform keys | Measured | Goal |
|---|---|---|
| Saturation rate | 66,000 to 85,000 operations/s | |
| Against Cassandra, which had more memory | 4.8 to 6.1 times in alternating runs; 7 times with Zipf keys | 8 times: **missed**, and the disk is not the limit |
| Server CPU per operation | 82 to 92 µs; 64 to 69 µs with Zipf keys | 60 µs: **missed** |
| Disk reads per read, healthy and with a node down | 1.32 to 1.37, which is 30% of 052ba24f's | 55%: met under the same limit |

The guess was wrong that a shared disk and polling explain the 83 µs of one machine. Here no disk did more than 36,000 reads/s, while fio did 70,000 to 169,000 on each.
The cost stayed the same. The three shards are the likely limit: a node's process had 2.1 to 2.4 processors, the tunnel and the kernel took 0.7, and the hypervisor withheld some of the rest.

## Method

The machines were virtual, with AMD EPYC processors. Their network is a tunnel that runs on the nodes' own processors, so the rates are lower than on a real network, and latency was not judged.
Each system had the same 9.3 million aged `zolt` listeners in three copies, and synced every write.

| System | Files | Limit, page cache included; heap | Loaded by |
|---|---|---|---|
| Commit 4c81c9fe, three shards | 13.2 GB | 1,200 MiB; 700 MiB | `tutti cluster write-files` |
| Commit 052ba24f, three shards | 19.7 GB | The same | That command's classes, compiled against 052ba24f with its choice of block size |
| Cassandra 5.0.9, fully compacted | 15.4 GB | 2,000 MiB; 900 MiB | `bench/cassandra/write-sstables` |

Cassandra was killed for lack of memory under 1,200 MiB with a heap of 512 MiB, on all three nodes. So its data was only 7.3 times its memory.
It had [the reference's settings](cassandra-reference.md), but 32 readers, 128 request threads, jemalloc and 64 MiB of memtables. Read-ahead was 4 KiB on all servers.
It served 10,800 operations/s in its first 90 s, which are not counted. It may still have been compiling, since the counted runs rose by 8%.

```sh
tutti bench --hosts HOST --aged --no-preload --read-back none --listeners 4650000 --ring-slices 2 --generator-index I \
  --sessions 3 --zipf 0 --warm-up 15s --duration 45s --concurrency 1536      # on each of two generators of eight processors
```

The concurrency was 512 for the slower systems, and 1,024 for Tutti with a node down. With 2,048, Tutti served no more, and refused some requests as `Overloaded`.
Later runs were shorter. The generators start at different times, so each figure covers only the 8 to 43 s in which both measured.
CPU time is that of the three server processes. Disk reads are those of their whole machines.

Only one data set fitted on a disk. So Tutti first ran on servers A, alternating with Cassandra on servers B. It then ran on B, alternating with 052ba24f on A.
The runs with Zipf keys and with a node down were not strictly alternated.

## The runs

No run had a wrong answer. These runs check each row from its first use, and do not read the preloaded rows back.

| System; servers | Load | Thousand operations/s | CPU each, µs | Disk reads per read | Steal of the worst server, % |
|---|---|---|---|---|---|
| Tutti; A | Uniform | 66.1, 84.7, 78.8 | 92, 82, 88 | 1.36, 1.37, 1.34 | 55, 6, 13 |
| Cassandra; B | Uniform | 13.7, 13.8, 14.8 | 583, 598, 549 | 3.19, 3.19, 3.26 | 11, 5, 7 |
| Tutti; B | Uniform | 68.3, 78.8, 82.2 | 90, 86, 85 | 1.36, 1.34, 1.33 | 27, 15, 10 |
| 052ba24f; A | Uniform | 10.2, 10.4, 9.2 | 613, 588, 670 | 4.73, 4.46, 4.68 | 21, 25, 14 |
| 052ba24f with 3,600 MiB and a heap of 3 GiB; A | Uniform | 19.8 | 353 | 3.50 | 33 |
| Tutti; B | Uniform, a node down | 66.0, 48.7, 36.4 | 69, 83, 100 | 1.32, 1.34, 1.34 | 3, 16, 30 |
| Cassandra; B | Uniform, a node down | 10.4, 8.9, 10.0 | 533, 593, 552 | 3.38, 3.36, 3.41 | 3, 8, 3 |
| 052ba24f; A | Uniform, a node down | 6.8, 6.8 | 476, 551 | 4.53, 4.64 | 3, 23 |
| Tutti; B | Zipf | 104, 107, 103 | 68, 64, 69 | 0.73, 0.68, 0.71 | 9, 6, 7 |
| Cassandra; B | Zipf | 15.1, 14.4, 16.0 | 537, 567, 493 | 1.78, 1.77, 1.75 | 7, 7, 12 |
| 052ba24f; A | Zipf | 14.1 | 433 | 3.10 | 23 |

- Steal raises the CPU figure too. With two nodes, it went from 69 to 100 µs as the steal rose. Nine requests got `Overloaded` in those three runs, and none failed in the other counted ones.
- The generators lost up to 60% of their time to the hypervisor, so they may have held Tutti's rate down. Its servers were idle for 5 to 25% of the time when all were up.
- A client's read took 5 KB from the disks with Tutti, 19 KB with Cassandra and about 60 KB with 052ba24f.
- The indexes of 052ba24f probably did not fit in its heap: it kept 129 MB of them, and 301 MB with the larger heap. Against its 2.1 disk reads on fresh data of eight times memory, Tutti's figure would be 64%.
- Tutti's first run after each load served 45,000 and 69,000 operations/s. The first had 61% of steal on one server, and both were still compiling.
- One run of Tutti and one of Cassandra were discarded and repeated, because the two generators had drifted apart.

## A trap in loading Cassandra

`nodetool import` skipped, without an error, every directory with a minus sign in its name. `write-sstables` had named half of its directories so, which left half of the rows out.
It now numbers them from zero. Whether [the earlier run](ten-times-memory.md#cassandra) had all of its rows is not known.
