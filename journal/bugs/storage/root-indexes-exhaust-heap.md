# Root indexes with keys just under 512 bytes exhausted the heap

**Found by** a model-run test of the file format, with one huge partition whose key had 480 bytes, on a heap of 256 MiB.

**How it showed.** Root indexes grew by 7 MB per GB of rows. The node ran out of memory in a compaction, and again after most restarts.

**Cause.** A root kept every key under 512 bytes on the heap, and no budget counted roots. A segment ended at 16 KiB of keys, which counted the
partition key once per block although the index stores it once. The writer held all those keys too, in several copies.

**Fix.** The format is unchanged, so this also holds for existing files.

- `IndexCache` counts the roots of all open files. They displace cached segments and partitions.
- A root that would take the roots beyond a quarter of that cache leaves all keys of 32 bytes or more in its file. A reference takes 16 bytes.
- The writer holds at most 64 KiB of such keys. It reads the others back from the segments' indexes, which also replace a key that is corrupt in the root.
- A repeated partition key counts once. From a file's 4,096th segment on, segments grow to up to eight times their limits, but never beyond 512 blocks.

**What remains.** A segment still takes 43 to 72 bytes of heap. By calculation, with the default block size, that is 25 to 55 kB per GB of rows,
and about 100 kB per GB in a huge partition with the worst clustering keys. Roots that alone exceed the heap would need terabytes on a heap of 256 MiB.
A root that is paged from the disk would remove this term. It was not built: the loop estimates sizes from the root without I/O, and a page that
becomes corrupt while the file is open has no copy, so that the whole file would have to be given up.

**Cost.** Reads of a file whose root has left its keys on the disk run on a read thread. Its binary search loads a key at each step within the partition.

**Test.** `RootIndexTest`.
