# Test of data file version 3 and of direct reads

This model-made review tested [the file format](../design/file-format-3.md) and [direct reads](../design/direct-reads.md) on real processes, from commit 765bb338 on. It found no wrong answer and no lost data.
It found one outage: [the block cache shrank too late](../bugs/limits/block-cache-shrinks-too-late.md).

## What was tried

Two clients compared each QUORUM read with a model of their own. They wrote cells, maps, static columns, TTLs, counters and lists, and deleted cells, rows, ranges and partitions.
Keys had up to 3,000 bytes, many of them about 512. Values had up to 70 KB, and timestamps started at -2^62. Reads were single rows, `IN`, slices and scans, in both directions, with limits and pages.
A partition cache of 64 KiB made the base run use zstd, and the files left the page cache twice a second.

| Run | Statements written; reads checked | Wrong |
|---|---|---|
| From 052ba24f, one node at a time, with one node going back; then a join and a decommission. No counters or lists | 280,000; 48,000 | 0 |
| Bits flipped in one running node's blocks, indexes and footers, with kills, `compact` and `verify`; a join, a decommission, a snapshot and a restore | 280,000; 44,000 | 0 |
| Blocks of 32 KiB, an index cache of 16 KiB and restarts with 1 or 2 shards; the same ending. From the release archive | 136,000; 21,000 | 0 |
| `TRUNCATE` under a warm block cache, then zstd files shipped to a joiner. From the release archive, without a temporary directory | 24,000; 70,000 | 0 |

Under `--memory-limit 1g` with a full block cache, 64 writers of 8 MiB, 200 scans, 100 readers of 8 MiB and a `COPY TO` in the same cgroup did not get the node killed.

On a loop device with sectors of 4 KiB, 8,000 reads from the disk were right. Of 14 obsolete files that had another link or an open reader, none was truncated.
When that device lost all its sectors, the node stopped, and gave no wrong answer.

Seven of eight earlier scripts for disk faults passed. The one for a full replica that misses deletes failed once by its threshold: 69 MiB returned, and it expects over 70.
That replica had caught up, and held 411 KiB of data. It had reported a full disk after 20 rows, so the script wrote too little. A second run passed, and left 135 MiB in use, against 161 MiB with 052ba24f.

## Changed tests

| Test | Verdict |
|---|---|
| `TransferTest.keepsSessionWhileShippedFileIsVerified` | As strict. Its data, delay and assertions are unchanged, and suspending compaction keeps the file that it is about. The class now ships only version 3 |
| `StoredBlockCacheTest.keepsHotBlocksWhileOthersAreReadOnce` | As strict. It only waits for the indexes first, and still demands no disk read and a hit in the block cache |

## Open leads

- A node on a volume of 500 MiB logged a full disk with about 1 MiB of data, and then took writes. Its spare files are the suspect.
- `FreeMemory` cannot see the limit of a parent cgroup outside the container's mount. In version 1, `hierarchical_memory_limit` would show it.
- A compaction treats a corrupt index as lost even while an intact copy is in memory. With one copy, it could save those rows.
- Not tried: shards that move between threads under heavy disk reads, a real `EIO` from a single sector, cgroups of version 2, and files shipped between releases.
