# A row need not fit in memory

## Problem

A collection lived inside its row, and every layer loaded, merged and copied rows whole. An add took time linear in the set, a read of
one small column loaded everything beside it, and a map grown to 580 MiB stopped all three replicas at every start.

## Options

| Design | Verdict |
|---|---|
| Each element is a storage row under the row key plus a suffix | Content-independent, so merges stay row by row. But every small collection pays a key per element, and old rows would not merge with new ones |
| A fixed number of buckets per row, by a hash of the cell | Buckets are unbounded, and lose the order of elements |
| Suffixed keys at boundaries that depend on size | Sources then disagree on keys, so merging is by cell anyway. It also needs prefix-free row keys, and stored slices that end at `key + 0x00` would miss the suffixes |
| Repeat the row key, and flag the entries | Built. A small or old row is an entry without the flag, and costs one byte test |

Each fragment is a valid row, so retention, summaries, scanners and file shipping needed no change. Four things did:

- **The merge** goes cell by cell once an entry is flagged, and carries row and collection tombstones forward.
- **Seeks.** A block's index entry gains its last column, and a memtable's tree orders leaves by key and first cell.
- **Hashes.** Replicas split differently. `verify` sums a hash per atom. Transfers split again after filtering, at boundaries chosen by a hash of
  the cell, so that a page still compares and sends whole entries, and one changed element moves only its neighbours.
- **Existence.** `SELECT title` must return a row with null if only an element of the map is live, so unselected atoms could not simply be skipped.
  A replica returns them up to a live marker or element, and flags the row as partial. If another replica has deleted that atom, the merge
  proves nothing: the read repairs and starts over. `PartialRowsTest` compares that rule with whole rows on 20,000 random cases.

The largest value of a fragment does not count toward its size. A title beside one blob therefore stays one entry, with its old fast paths.

## Result

Server CPU in µs per operation at QUORUM, three nodes on a busy host, builds alternately. Before is 1441405, three runs; after is 9b8fa2c, three
runs. That span includes the memory budget and other changes, which were not separated.

| Set of integers | Before | After |
|---|---|---|
| Add one to 200,000 | 22,340, 20,751, 19,022 | 305, 276, 326 |
| Add one to 5,000 | 618, 698, 552 | 380, 258, 239 |
| Read a title beside 200,000 | 7,323, 7,595, 6,997 | 54, 65, 59 |
| **Read all 5,000** | 824, 758, 732 | **1,161, 1,035, 1,081** |
| **Read all 200,000** | 35,685, 36,226, 35,184 | **96,629, 83,519, 121,793** |
| Read all 500, which is not split | 232, 194, 143 | 258, 245, 223 |

Whole reads of large sets got slower: the merge and the result each pass over the atoms where one copy did. A result above its reservation is also
measured first and then read again, which probably explains the largest case. The first version (ff992fd) encoded every atom again and split reads at
hashed boundaries too; it took 2,370 µs to read 5,000 and 1,045 to add one. Copying runs of atoms, ending a read's fragments where a source's do, and
splitting a memtable's large rows into 1 KiB pieces (00427f0) gave the figures above.

With 512 MiB heaps, a map of 580 MiB in values of 1 KB, a part of it written with one node down, went through repair, a kill of all nodes,
a replacement, compaction, the audit, `verify` and deletion. Its title cost 25 to 39 µs. A second map, mostly of 1 MiB values, also went through a
snapshot and a restore.

**A miss.** That second map's title cost 93 µs at best, 2 ms after the restore, and 20 ms directly after the writes, when 7 of 400
reads at a concurrency of 64 timed out. Each file that holds a part of the row contributes its first value and those around the selected column. That
does not grow with the row, but only storing large values apart would remove it.

**A bug on the way.** A result that is only measured has no rows, and its hash equalled that of an empty answer. `Replica` now checks for that.
