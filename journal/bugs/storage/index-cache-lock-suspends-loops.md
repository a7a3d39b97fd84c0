# A background thread suspends a shard through the index cache's lock

**Found** in headline runs with data ten times memory. A survivor's shard was "suspended" for 70 to 990 ms, outside a safepoint, in five of six runs at 110,000 operations/s.

**Cause.** A trace of the kernel's context switches showed one shard in a condition wait for 163 ms, while background threads shared a processor with the compiler.
JFR then named the monitor of `IndexCache`: a read that had loaded an index waited for a background thread. Closing a file held that monitor while it walked every cached
segment of the shard, and a compaction closes many files. A thread of low priority can then be without a processor for a hundred milliseconds.
The waits that JFR caught were of 10 to 22 ms, so it is inferred that the longest ones had this cause too.

**Fix.** `IndexCache` takes no lock in `add`. A segment's slot changes by compare-and-set, and the eviction order is a lock-free queue. That costs 24 bytes for each cached segment.

**Left.** Shards also wait for the JVM's compile queue, for up to 48 ms in that trace, while a preempted compiler thread holds its lock.

**Test.** `IndexCacheTest` checks the accounting under concurrency. No test times the wait.
