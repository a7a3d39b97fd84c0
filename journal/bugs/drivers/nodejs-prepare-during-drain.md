# The Node.js driver cannot prepare a statement while its control node drains

**Found by** [an upgrade test with four drivers](../../reviews/upgrade-with-four-drivers.md) on 7ba23d08. It is open. 052ba24f has it too.

**How it showed.** Each session used a new statement text five times per second. In a rolling restart of three nodes, 9 of the 763 such requests of two Node.js sessions
failed with `Error: No connection available`, whatever the retry policy was. They failed only when the node of the session's control connection drained, and within 2 s.
None of the 38,346 requests with statements that were already prepared failed. A failed request has executed nothing, and its repetition prepares again.

**Cause.** The driver closes its pool for a node that it is shown [in another data center](../../design/draining.md). That moves the control connection to a pooled connection of another node.
The driver reads the peers there before it registers for events, and `NodeJsSubscriber` changes the rows only after the registration.
So the driver sees the draining node as local and up, with an empty pool, until its next read 2 s later.
An execution skips such a host. `PrepareHandler` instead fails on any error that is not a socket error or a timeout.

**Possible fix, not tried.** Show draining peers in the other data center already in the first read of a pooled connection.
That read cannot be told from an application's own query of `system.peers`, and the [order of the later events](nodejs-empty-pool.md) must still reopen the pool.

**Test.** `TopologyEventTest.showsDrainingNodeInFirstReadOfMovedNodeJsControlConnection` is the expected failure.
