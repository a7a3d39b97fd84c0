# Schema changes on full disks used up the standby files

**Found by** a model-run test of the metadata acceptors, on real processes.

**Symptom.** Another program kept two of three disks full. After nine `CREATE TABLE`s, every QUORUM read timed out and `DROP` was refused, while `tutti status` reported no unreadable range.
With blocks of 1 KiB, the first `DROP` failed.

**Cause.** `StandbyFiles` truncated a standby file to its content, and the other program took the freed blocks. Each growth of the metadata past a block thus used up one of eight files.
It also assumed that a file could grow to a multiple of 4 KiB without a new block.

**Fix.** The content is padded with zeros after its CBOR, which b18cc03 ignores too, so no file changes its size. The pool has a file for every manifest and metadata file at once.
While it is incomplete, a file that came from it is replaced only through it.

**Rejected.** Space allocated beyond the end of a file is freed whenever the file shrinks.

**Cost.** The pool takes 7 MiB and 1 MiB per shard, instead of 8 MiB. On a full disk, each replacement writes up to 1 MiB.

**Large files.** A file above 1 MiB, such as the metadata of about 150 tables with 50 columns each, still needed free space. The standby files now grow with the largest file that is replaced,
to the next power of two from twice its size. So the metadata can double while the disk is full. Sizing the pool for the largest schema that is allowed would cost every node that space.

**Still open.** A file that more than doubles beyond 1 MiB on a full disk. `StandbyFilesKnownIssuesTest.replacesFileThatOutgrowsStandbyFiles` is an expected failure.

No fix was found that keeps the stored format. While another program takes every freed block, the node can write only into blocks that it holds, and ext4 and tmpfs move no block between files without freeing it.
These options were rejected on reading:

| Option | Reason |
|---|---|
| Let a standby file grow, or delete some to grow another | It passes the test, whose disk has space, but needs a free block. Once the other program stops, the spare files provide those anyway |
| Size the standby files for the largest metadata | That is 1/24 of the heap, stored twice, in a file and its replacement: at least 1.3 GiB with a heap of 8 GiB, and 683 MiB written per change on a full disk |
| Spread the content over several standby files, or compress it | Both change the stored format, and only raise the limit |

**Tests.** `StandbyFilesTest.replacesGrowingFilesWithoutChangingTheSizeOfAny` and `replacesFileThatOutgrowsInitialStandbyFiles`.
