# Deletes and `DROP` failed on a disk that another program had filled

**Found by** a model-run test of storage on a real node with a small volume.

**How it showed.** The volume was filled once while memtables held 200 MiB, and every delete failed from then on. If the program kept
writing, `DROP TABLE` failed too, with the advice to recover the metadata.

**Cause.** The spare files held 80 MiB whatever the memtables held, so flushes waited for ever, and a waiting shard refused deletes and
deleted no dropped files. A program that keeps writing takes any released space, so the metadata and the manifests could not be replaced.

**Fix.** The spare files also cover each shard's memtable limit, or its peak if that was higher. A nearly idle shard gets less. Dropped
files are deleted while a flush waits, and that flush leaves out dropped tables. Without free space, a metadata file or manifest is
written into one of eight allocated `standby-N` files and renamed, and the file that it replaces joins them.

**Rejected.** Releasing a little space just before each write, for which the other program competes.

**Cost.** A busy shard holds 64 to 192 MiB more in spare files until space is scarce, and a node 8 MiB of standby files. Those do not help a file
above 1 MiB, or a copy-on-write file system.

**If a program takes every freed block,** all deletes were still refused. The log is allocated ahead, so each shard now admits an eighth of a segment of them, 1 MiB by default, while
half a segment stays free. Their flush waits for space, and the log is not recycled until then. A real node on such a volume admitted all 31,000 deletes, and kept the rows deleted across a kill.

**Still open.** Further deletes are refused, and none frees space before the program stops. A larger allowance would let the flush take the space that the next compaction needs.

**Failed attempt.** Without the allowance, only the allocated log limits the deletes. With segments of 32 KiB, a shard then admitted 161 or 316 deletes instead of 110, and they freed no space either.
A burst of 1,000 was admitted whole, but only because the log's free space does not count the writes that are queued for it. No design can admit deletes without limit: each must be durable,
and the node holds a fixed number of blocks. Freeing blocks without first taking any needs compaction into preallocated files, which changes their layout.

**Tests.** `FullDiskRecoveryTest.admitsDeletesAfter...`, `admitsBoundedDeletesAfter...` and `completesFlushThatWaitsForSpaceAfterDrop`; `StandbyFilesTest`.
