# Packed rows, compact indexes and zstd

**Problem.** With data ten times memory, the indexes and filters took 15 to 26 MB per GB, and an aged `zolt` row took 44 bytes.
A node of 300 GB needed up to 7.8 GB for its indexes, and loaded them one disk read at a time as requests met them.
The targets were 8 MB per GB and 35 bytes, without making a read slower.

## What was known

A probe on real blocks had sized three options for a row whose timestamp lies anywhere in a year: 37 bytes with a compact encoding,
35 with zstd alone, and 31 with both and a dictionary. A preload with one timestamp had made rows look 37% smaller than aged ones.
The plan was therefore a compact encoding under zstd for the whole base run.

## Rows

| Option | Assessment |
|---|---|
| Change the row list everywhere | Not built. The log, the caches, the hashes and the internode protocol share it |
| Decode a whole block into row lists | Not built. A read needs a sixteenth of a `zolt` block, or less |
| Shape ids, and keys and times relative to the preceding row, as varints | The probe's 37 bytes |
| A template per block with the common prefix of every field, and times in whole bytes behind one control byte | Chosen: 32.9 bytes, with no codec |
| That, with zstd wherever it saves an eighth, in blocks of 8 KiB | 31.5 bytes; 26.3 instead of 29.2 with timestamps from one week. A point read then took 6.0 µs instead of 3.4 |
| A zstd dictionary per file | Not built. Templates already remove what blocks have in common. The summary's `compressionId` leaves room for one |

The guess that the target needed zstd was wrong. zstd is now used only where it saves a fifth, which no `zolt` block does.

The table compares versions 2 and 3 on one file of 48 MB per kind of row, in the page cache, on a shared machine. Times are the best of three
or four passes on one thread, and vary by about 15% between runs. A point read includes the read call and the checksum.
In these runs every block was packed if that saved an eighth.

| Rows | Bytes per row: 2; 3 with LZ4; 3 with zstd | Index, MB per GB: 2; 3 with LZ4 | Point read, µs: 2; LZ4; zstd |
|---|---|---|---|
| `zolt`, timestamps from a week | 39.4; 29.2; 29.2 | 17.6; 5.9 | 3.5; 3.5; 3.4 |
| `zolt`, from a year | 44.7; 32.9; 32.9 | 15.5; 5.3 | 4.0; 3.3; 2.9 |
| `zolt` edits, one row per partition, in a newer run | 59.4; 35.8; 35.8 | 64.4; 50.9 | 4.0; 3.1; 2.8 |
| `zolt`, partitions of 3,000 rows | 45.4; 33.8; 33.8 | 15.4; 7.8 | 4.8; 4.4; 4.2 |
| One `bigint` per partition | 36.5; 18.6; 18.6 | 58.4; 58.1 | 3.6; 2.7; 2.6 |
| 40 columns | 521; 425; 338 | 18.0; 5.6 | 3.6; 4.6; 10.4 |
| 1 KB of words | 693; 684; 479 | 17.5; 4.2 | 3.5; 3.7; 11.1 |
| 1 KB of random bytes | 1,053; 1,051; 1,051 | 12.7; 3.0 | 2.4; 2.3; 2.5 |
| 20 KB of words | 10,894; 10,855; 7,363 | 4.5; 0.9 | 9.4; 9.9; 26.5 |
| Partition and row keys of 100 bytes | 103; 87; 67 | 75.1; 21.6 | 4.0; 4.6; 11.0 |
| Maps of up to 30 entries | 378; 373; 302 | 19.0; 5.4 | 3.7; 3.9; 11.6 |
| A time series with a TTL | 43.9; 21.0; 21.0 | 20.8; 18.4 | 4.1; 4.4; 4.3 |

What followed from it:

- zstd costs a read 7 to 17 µs, so it is for shards that exceed memory. The first threshold, four times the caches, was too low: the default caches are an eighth of the memory. It is 16.
- Rows of many columns paid for packing and for LZ4, and a scan of them took 1,630 ns per row instead of 660. Outside a zstd file, packing must now save a third.
- The first decoder expanded all of a partition's rows in a block. Twenty rows of the time series took 10.2 µs instead of 4.0. It now stops at the row limit, and takes 4.5.
- Blocks of 8 KiB lower `zolt`'s index from 5.3 to 3.9 MB per GB for about 1 µs per read. They are used only where the index would not fit.

## Indexes

| Change | By itself |
|---|---|
| A prefix of the token as the separator, offsets relative to the segment, and HLC times as a 16-bit age | About 8 bytes per block instead of 48 |
| A Ribbon filter instead of a Bloom filter with one word per hash | 7.6 bits for 0.8% false positives, instead of 12 for 1.0% |
| A filter of rows with 5 result bits | 5.5 bits per row instead of 12, for 3% false positives in the layers that have the partition |
| Segments of 512 blocks instead of 128 | A quarter of the objects for the collector, and of the reads that load the indexes |

Indexes stay on the heap, as one array per segment, which ZGC does not scan. Moving them all to the end of the file would load them in one read.
It was not built: 300 GB have about 230,000 segments, which eight shards should read in seconds, and one damaged region would take many indexes.

A filter costs a byte per partition, so tiny partitions gained only per row. The base run's filters therefore shrink when they would
exceed a quarter of the index cache. Newer runs need theirs to spare reads, and a run of single edits stays at 5% of its size.
A node whose newer runs hold a fifth of its bytes as such edits would have about 14 MB per GB, which misses the target.

Loading every index made a corrupt one invisible to the audit, which used the cached copy. Scans of all HLC times now read indexes from the disk.

## On a node

One shard on one CPU, with a 16 MiB memtable and cache, and `--aged --listeners 100000`. The same build wrote version 2 under
`cluster.max_protocol_version=4`. The runs alternated, on a shared machine.

| | Version 2 | Version 3 |
|---|---|---|
| Files after `tutti compact`, per row | 39.5 bytes | 29.8 bytes |
| Indexes after the load | 18.0 MB per GB | 6.7 MB per GB |
| Written by flushes and compaction, for 283 MB of log | 709 MB | 464 MB |
| CPU of the load, once | 41.5 s | 44.7 s |
| CPU per operation, uniform keys | 24.7, 20.4, 21.2 µs | 22.4, 19.9, 18.5 µs |
| CPU of `tutti compact` | 3.5, 3.2, 2.9 s | 4.2, 4.3, 3.1 s |
| CPU of `count(*)` over 4 million rows | 3.8, 3.0, 2.5 s | 4.5, 2.4, 3.0 s |

Packing was 39% of that compaction. Its prefixes have since been compared a word at a time. Decoding costs a scan 20 to 70 ns more per narrow row.

Seven `varied` seeds ran once each with that small cache, before the two thresholds were raised, so the larger ones paid for zstd in memory. CPU per operation changed by
-34%, -3%, +2%, +4%, +57%, +18% and +3%. A repetition of the fifth gave +5%, so single runs on that machine decide little.

## The upgrade

Writing version 3 from the first start would have needed one writer. But an upgraded node may go back until all are upgraded, and ships files
to older ones, so the writer keeps version 2 as a mode until `COMPACT_FILES` is enabled. Root indexes and long keys need that index anyway.
Old files are not rewritten in the background: at the rate allowed for small garbage, 300 GB would take a week and delay purging.

On three real nodes, a node of 052ba24f rebuilt itself from two upgraded ones, and an upgraded one went back. After the upgrade, 052ba24f refused
the directory without changing a byte, and refused the snapshot with the file's version. `tutti verify` found all copies identical at both stages.

zstd-jni extracts its library to the temporary directory, which would keep a node on a full disk from starting. The build unpacks it beside the jars instead.
