# Snapshots and restore

## Problem

A backup must come back into a different number of nodes with its timestamps and TTLs, and loading it must never undo a
delete in a live cluster.

## Options for the snapshot

| Option | For | Against |
|---|---|---|
| Hard links to each node's sorted files, as Cassandra does | Instant, and scales with the nodes | Three copies, spread over all machines. A restore must collect and merge them, and one node's files alone may lack acknowledged writes. It ties backups to the file format |
| Each node scans its primary ranges to a local file | One copy, at scan speed | Correct only up to the range watermark, so a dead replica blocks it; a move during the scan needs its own protocol |
| CQL with `WRITETIME` and `TTL` | No server code | Row markers and collection elements have timestamps that it cannot read in general |
| **Pages of atoms from QUORUM reads** | Inherits the request path's guarantee with a rack down or a move running. The node keeps no state, so a page is retried anywhere | One coordinated read per partition, and one client process |

The last was built first. It saved 900,000 rows in 7.7 s and restored them in 10.6 s, on three cold nodes of a busy machine. That
is far too slow for 45 TB, it could not resume, and a 15.1 MB value exceeded the JSON parser's limit. Commit 9dfc3a0 replaces it.

## Hard links after all

The two objections to hard links have answers. One replica per range gives one copy, and that replica is complete once its pair
watermarks with a majority have passed the start, which takes the seal margin and a round. The range watermark would stall with
a rack down.

| Question | Chosen | Instead of |
|---|---|---|
| Which replica? | Racks take turns by long runs of ranges | A hash of the range: files hold neighbouring ranges, so every file would be copied from every rack |
| How is it incremental? | Hard links between snapshots, by the files' unique ids | One shared store, which needs a garbage collector that races with running snapshots |
| Who keeps the state? | The mount, and each table's comment; requests last 5 s and can be repeated | Jobs on the nodes, with their own recovery |
| How are rows restored? | Every node scans parts and writes at QUORUM | Ingesting files: faster, but ids and stamps must be rewritten anyway, and each replica would have to prove that it got them |

[Ingesting](restore-by-ingest.md) and a [shared store in a bucket](bucket-snapshots.md) came later; the other alternatives were not built. A restore that was interrupted while it removed the tables' markers could not tell its finished
tables from foreign ones. It now first marks all of them as written.

One run on a busy host, with 4.5 million `zolt` rows (200 MiB), nodes of two CPUs and 1 GiB, and one disk for nodes and snapshots:

| Step | Result |
|---|---|
| Capture on three nodes, under 10,000 operations/s | 4.2 s, as with 347 MiB and with a node down |
| Write p99 per 2 s during that snapshot | 4.9, 2.1 and 4.6 ms, and 3.8 and 8.2 ms just after; otherwise 1.5 to 2.3 ms |
| The next snapshot, about 20 s later | 5.4 s in all; 3.0 of 203 MiB copied |
| Restore into three cold nodes; into six | 10.0 s; 7.1 s, with about 2 s for the command's start in each |

The copy lasted about a second, so this says little about p99 during a long one. The cause of the later rise was not examined.

## Several gibibytes

Nodes, client and snapshot shared one 8-core virtual machine and one disk. The data was `zolt` rows, random values of 4 KiB and one
of 15.1 MB. "Equal" means the same count and sum of hashes over every value and write time, scanned at QUORUM through the Java driver.

| Run | Result |
|---|---|
| Six nodes, 14.1 million rows | 3.7 GiB captured in 4.5 s and saved in 14 s |
| A rack killed, and the command killed during its capture | Continued; 1.0 of 3.5 GiB copied |
| That snapshot into 3; 8 nodes of one core | 90 s; 53 s. Equal |
| Its 13.5 million small rows into 3; 6 such nodes, alternately | 26.0, 31.5, 31.3 s; 19.7, 19.4, 22.2 s |
| The next snapshot after 30 s at 20,000 operations/s | 6.4 s; 9 MiB of 3.2 GiB copied |
| The command and a node killed in mid-copy, and an uncopied file damaged | The file was named and another replica used. Restored into 4 nodes: equal |
| Snapshots of 4.6 million rows by 1441405, and of the same cluster after its upgrade | Each restore was killed after 14 s and repeated while a node was killed. Equal |

Twice the nodes restore 1.5 times as fast. The machine spent 80 to 96 s of CPU with three nodes and 117 to 132 s with six. Each cold JVM
compiles the same code, and with six nodes half of the writes have a coordinator that is no replica; neither was measured by itself.

Full copies of 3.1 GiB from three nodes of two cores, under 20,000 `zolt` operations/s, in windows of 5 s:

| Target | Copy | Write p99 during the command | Otherwise |
|---|---|---|---|
| The nodes' disk, windows with at most 1.5% steal | 14, 13 and 7 s | 5.1 to 7.3 ms | 3.1 to 5.6 ms |
| The same, with up to 9% steal | | up to 15.6 ms | up to 9.3 ms |
| Memory, windows with at most 1.5% steal | 13, 13 and 11 s | 4.7 to 6.7 ms | 2.7 to 5.2 ms |

So a copy adds about 2 ms and misses the limit of 5 ms, which this machine also misses now and then without one. A target in memory changes
little, so the disk is not the main cause. The rise begins with the capture, which includes the start of the command's own JVM on the same
processors. It was not profiled.

An earlier run had two windows of 30 and 49 ms, half a minute after its last snapshot. They did not recur, and their cause is unknown.

## Checksums

A copy used to pass damage on, and every later snapshot then shared the damaged file. Each slice now verifies the index segments that
start in it, so a resumed copy needs no further state. Verifying the finished copy would cover the mount too, but a large file outlasts one
request, and reading back from the page cache proves little. The first version opened the file for each slice, which rereads the root index.

## Not undoing deletes

The first idea was to write into existing tables and rely on the original timestamps: a tombstone shadows the old cell,
and once it may have been purged the write is refused as backdated. That holds for DELETE, but TRUNCATE leaves no
tombstone and makes the table young again, so its rows would return. A restore therefore writes only to tables that it
created.

It has to recognize those tables after an interruption. A state file beside the snapshot would need a writable backup,
and could describe another cluster. The table's comment names the snapshot instead, and every page is checked against it.

A table with a short `gc_grace_seconds` would start refusing the old timestamps in mid-restore, so the tables have a grace
period of one year until the restore completes.

Column ids are never reused, so a table that had a column dropped gets other ids when it is created again. The import
maps ids by name. Roles are restored only on request, because creating a dropped role would undo that delete too.
