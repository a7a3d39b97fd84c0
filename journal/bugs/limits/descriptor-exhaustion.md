# Sorted files exhausted the descriptors

**Found by** a model-run test of limits. With `ulimit -n 320` and idle connections, a node exited after 550 MiB of writes with `Too many open files`.

**Cause.** Every sorted file kept two descriptors, and a failed open stopped the engine. A review also found that Netty reports a failed `socket()` on its global executor, where a link was then changed outside its loop.

**Fix.** `DescriptorCache` gives read-only files 10% of the limit and reopens evicted ones. A file that is deleted or renamed stays open for its readers.
An open that gets EMFILE evicts the cache and retries for a minute; it is not taken for damage. A connect failure moves to the link's loop.

**Cost.** With more files than a twentieth of the limit, a read of an evicted file leaves the event loop; not measured.

**Test.** `DiskFileSystemTest.boundsDescriptorsOfReadOnlyFiles` and `retriesOpenWhileNoDescriptorIsFree`. The connect failure has none.
