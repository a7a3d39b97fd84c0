# Deleted rows of a cached wide partition returned after a purge

**Found by** model-run tests of storage and of replication, independently, on real nodes without any fault.

**How it showed.** A partition of 3,000 rows was read until it entered the wide partition cache, and a range of it was deleted. After the
tombstone had been purged, and one long read had passed 32 or more deleted rows, slices returned all 20 deleted rows at ONE, QUORUM and ALL.
`tutti verify` found the copies identical.

**Cause.** A read can take its header from a deletion summary and its rows from the wide partition cache. The cache keeps shadowed rows beside
their tombstone, and no compaction changes it. A long read leaves the loop and reads the files, from which both were purged. The summary
that it stored lacked the tombstone, and later reads put that header over the cached rows.

**Fix.** A read that builds a summary from memtables and files, and not from an earlier summary, removes the partition's wide entry, a
loading one too (`ReadService.evictRowsOlderThanSummary`). So the rows are never older than the header.

The other pairs were checked by reading. A header that is older than the rows only keeps a purged tombstone. An entry of a small partition
is one row list with its own header. Discards and ingests, and so rebuilds, invalidate all three caches, including running loads and searches.

**Rejected.** Invalidating the caches at every compaction that purges would empty them regularly under a steady rate of deletes. Evicting at
every new summary would keep a queue-like partition out of the cache for good.

**Cost.** One more load of a wide partition when its first summary comes from the files.

**Tests.** `WidePartitionCacheTest.keepsRowsDeletedWhenASummaryIsFoundAfterThePurge`, for range and partition tombstones.
`ReferenceModelTest.matchesReferenceStoreWhileWidePartitionsStayCached` failed in 4 of its 100 seeds without the fix. Two earlier forms
of it found nothing: the model's caches were too small for a wide partition, and then a short read always made the first summary.
