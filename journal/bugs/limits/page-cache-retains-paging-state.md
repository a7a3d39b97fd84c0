# The page cache of system tables retained large paging states

**Found by** a model-run test on real processes. No release had the bug.

**How it showed.** About 95 reads of `system_schema.columns`, each with a paging state that was padded to 8 MiB, ended a node of 1 GiB with `OutOfMemoryError`.

**Cause.** The key of a cached page held the client's whole paging state, and only the page's rows counted toward the cache's size. The key also kept the statement's plan alive.

**Fix.** A page whose request has a paging state of over 1 KiB is not cached, and the key holds only an id of the plan. Refusing trailing bytes would not do, since a forged boundary can have any length.

**Cost.** Such a page is computed for each request.

**Test.** `SystemPageCacheTest.retainsNoLargePagingState`.
