# Clients that read slowly hung a shard for good

**Found by** a model-run tester. With 300 connections that each kept 300 reads of 20 kB in flight, and read 2 MB/s, two of four shards began to spin and never answered again.

**Cause.** Nothing removed a socket from the set of stalled sockets. Once 70% of the socket buffers were in use, `ClientSocket.abortStalledSockets` took the same closed socket without end.
The set also retained every closed socket that had ever had unsent output. The bug is in e44a114f, but a [lower bound on those buffers](native-memory-exceeds-limit.md) made it easy to reach.

**Fix.** A socket leaves the set when its stall timeout is cancelled.

**Cost.** None. It exposed that the node [disconnected clients that read steadily](slow-readers-disconnected.md).

**Test.** `ClientListenerTest.forgetsAStalledSocketOnceItIsClosed`.
