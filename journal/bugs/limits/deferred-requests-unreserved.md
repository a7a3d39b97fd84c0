# Requests that waited at a replica held unreserved memory

**Found by** a model that read the code.

**How it showed.** It was not shown on real processes. In the simulator a replica kept all of 200 reads of 200 KiB while its disk hung, and likewise while it could not fetch their epoch.

**Cause.** The wait for an epoch was bounded by 4,096 requests of any size. The waits for a sync and for the start of a bootstrap had no bound.

**Fix.** `DeferredRequests` reserves each from the new pool `DEFERRED`, and the replica refuses what does not fit.

**Cost.** The pool adds 8% to the budget. A request that does not wait reserves nothing.

**Test.** `DeferredRequestTest`.
