# With a rack down, a bounded load of large writes got `WriteFailure`

**Found by** a model-run test on real processes.

**How it showed.** Two of three nodes ran with heaps of 512 MiB. A client kept 256 QUORUM writes of 100 kB in flight for 20 s. Thousands ended with an unknown outcome.

**Cause.** A replica refuses a large write at once while its log's backlog or its memtables are full, and a link refuses one while its output is full. No third replica made up for either.
The other replica's work was wasted, and the client sent its next write at once.

**Fix.** If the quorum needs that replica, the coordinator keeps awaiting it and sends a write of at least 2 KiB again after 5 to 100 ms, during the first three quarters of the timeout.

A queue at the replica was not built. It would need memory for the writes of all coordinators, which already hold them, and would help neither with a full link nor with a replica of the previous release.

The waiting writes then exhausted the request pool, since a running write holds twice its size. So a pool starts no request of over 8 KiB while its running ones have a quarter of the shard's share.

| | `WriteFailure` | `Overloaded` | Successes |
|---|---|---|---|
| Before | 1,196 | 306 | 5,513 |
| Sending again | 0 | 2,828 | 15,351 |
| Also the limit of bytes, two runs | 0; 0 | 260; 203 | 8,340; 15,613 |

The machine was busy, and its load varied between the runs.

Sending small writes again too was tried. On hung disks it only kept them waiting, and `SustainedFaultHeapTest` showed their memory.

**Cost.** None unless a replica or a link refuses. A write may then be sent about 25 times, and one that fails anyway does so after 1.5 s and not at once.

**Tests.** `BoundedLoadTest.slowsLargeWritesWhileReplicaIsDown`, `AdmissionTest.startsOnlyAsManyLargeWritesAsHaveMemory`. Only the run on real processes covers the full link.

## What remains

Cold nodes with small heaps still refuse about 200 of those writes with `Overloaded`, nearly all because the queue for the slow replica is full. They did so with all nodes up too.
