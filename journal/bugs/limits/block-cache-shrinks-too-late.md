# The kernel killed a node whose block cache shrank too late

**Found by** a model-run test of [direct reads](../../design/direct-reads.md). No release had the bug.

**How it showed.** A node ran under `--memory-limit 1g`, with 420 MiB of its own and 400 MiB of block cache. Another process in its cgroup, as from `docker exec`, took 400 MiB in
about half a second. The kernel killed the node in 2 of 4 attempts, and in none of 3 with `disk.io_uring=false`.

**Cause.** The kernel reclaims the page cache at once, but not the block cache. A shard checked its limit every 200 ms, with a measurement up to 100 ms old. The measurement and
the unmapping also queued behind flushes and compactions, on threads of low priority. The reserve of 192 MiB lasted 200 to 300 ms.

**Fix.** `OffHeapCacheMemory` has a thread that measures every 25 ms and unmaps chunks. Shards read its limit every 25 ms, and need no blocking task to shrink.
The node survived 6 of 6 attempts, the fastest at 2 GiB/s, and the cgroup never held more than 889 MiB beside the page cache.

**Rejected.** `MADV_FREE` would let the kernel take the chunks itself. But it would also take them for the page cache of each compaction, and leave zeros in the cache's log.
Read threads are not of low priority, but a stalled disk occupies them too.

**Limit.** A process that takes the whole reserve within 50 ms can still get the node killed. That is 4 GiB/s under the smallest reserve. The cost of the more frequent measurement was not timed.

**Tests.** `StoredBlockCacheTest.releasesMemoryAtOnceWhileBlockingTasksWaitForTheDisk`, `OffHeapCacheMemoryTest`.
