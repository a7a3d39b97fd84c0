# Test of bucket snapshots and of restores by ingest

A model that wrote none of the code ran these on real processes, on three cores, with SeaweedFS. It found no lost data and no wrong answer, and [one slow restore](../bugs/snapshots/restore-opens-all-files.md).

## Restores

The snapshots had 26,647 rows: plain rows, wide partitions with static columns and range tombstones, lists, maps of 1.6 MB, counters and TTLs.
The target had one and two shards per node, and batches of 64 to 256 KiB. Three clients read, updated and deleted rows of one table at QUORUM, and a column was dropped and added again.
A checker required that no deleted row returns, that no read goes back, and that all rows equal the source's, at QUORUM at once and at ONE after `tutti verify` and a compaction. Each row below is one run, and all passed.

| Source | Nodes | Faults |
|---|---|---|
| A bucket, from three nodes | 4 | None |
| The same | 4 | A kill, a pause, a compaction |
| A directory | 3 | Pauses, full disks, two old disk images |
| A directory of 052ba24f, from one node, without lists and counters | 3 | Pauses, a join |
| A bucket, after the fix | 4 | A pause, two old disk images |
| The same | 4 | A pause, two kills, a decommission |

On one node, `TRUNCATE` and `DROP TABLE` failed the restore. The truncated table stayed empty, and a repeated restore refused it.

## The schedule

Three nodes took a snapshot every 4 s and kept two, under about 200 logged batches per second. The last coordinator was twice paused for 50 s and once killed, and the bucket was cut off and hung for 25 s each.
All ten pinned or latest snapshots restored into two nodes, with every batch that was acknowledged before their start, and with no partial batch.

A corrupt data file, part or index failed the command with the object's name. A corrupt inventory made the next snapshot upload all files.
No secret appeared for a wrong key, or for credentials inside a URL or `backup.endpoint`.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `SnapshotManifestTest` | Catches the exception type that the moved class throws | As strict |
| `PartCopyTest` | Shares its set-up, with the same file size | As strict |
| `RestoreTest` | Passes the two new fields of a request, and so stays on the path of writes | As strict |

## Open leads

- If each snapshot takes longer than `backup.interval`, a node can keep its warning of a failed snapshot after other nodes have completed later ones. This was seen with the interval of 4 s.
- Since fixed: [retained batches made later snapshots slower](../bugs/snapshots/retained-batches-slow-snapshots.md).
  With continuous snapshots under 4,350 batches per second, a snapshot grew from 8 s to 26 s within 100 s. With those 435,000 entries and no load, it took 7.5 s. No run used the default interval.
- By the code, a replica whose bucket or mount hangs delays each batch by 10 s, because the coordinator waits for all replicas that are up.
- By the code, a part with more than 16 overlapping files exceeds the page cache of `BucketFileSystem`.
- Not run: snapshots of format version 1, increments and list appends during a restore, the new upload of a corrupt shared object, and AWS itself.
