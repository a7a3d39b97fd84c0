# The Node.js driver could not prepare a statement while its control node drained

**Found by** [an upgrade test with four drivers](../../reviews/upgrade-with-four-drivers.md) on 7ba23d08. 052ba24f has it too.

**How it showed.** Each session used a new statement text five times per second. In a rolling restart of three nodes, 9 of the 763 such requests of two Node.js sessions
failed with `Error: No connection available`, whatever the retry policy was. They failed only when the node of the session's control connection drained, and within 2 s.
None of the 38,346 requests with statements that were already prepared failed. A failed request has executed nothing, and its repetition prepares again.

**Cause.** The driver closes its pool for a node that it is shown [in another data center](../../design/draining.md). That moves the control connection to a pooled connection of another node.
The driver reads the peers there before it registers for events, and `NodeJsSubscriber` changed the rows only after the registration.
So the driver saw the draining node as local and up, with an empty pool, until its next read 2 s later.
An execution skips such a host. `PrepareHandler` instead fails on any error that is not a socket error or a timeout.

**Fix.** A pooled connection that has not registered now shows each drained peer in the other data center, so the driver ignores that peer without a gap.
A connection counts as pooled if it has accessed data, or is at least 1 s old. A new client's first connection still gets the true data centers, from which it builds its ring once.
The [events after the registration](nodejs-empty-pool.md) keep their order. They also cover the peers of the last read, because a peer that served again between that read and `REGISTER` would otherwise stay ignored.

| Rejected, from the driver's source | Why |
|---|---|
| Showing only the peers that are still draining | The node can exit before the read, and its pool is just as empty |
| Keeping the first read's view for the connection | Without a registration nothing restores it, so an application's query would return the other data center for good |

**Result.** The same test ran twice, with three nodes and two Node.js sessions. The control connections moved six times in the two restarts.

| Build | Failed first uses in the restart |
|---|---|
| 36f7eb25 | 9 of 663 |
| 7ba23d08, with TLS and passwords | 9 of 763 |
| With the fix | 0 of 689 |
| With the fix, TLS and passwords | 0 of 698 |

No other request of any driver failed in those restarts. In the run without TLS, the driver's log shows that both sessions reconnected to every node.

**Cost.** The read cannot be told from an application's own query of `system.peers`. That query now returns `<name>-draining` on any pooled connection, until the peer serves again.
A new client that takes over 1 s from `STARTUP` to its first read of the peers also gets that name. The later events then make it use that peer, but its ring may route less well. This was not tested.

**During an upgrade** the control connection can move to a node of 052ba24f, so 6 of 710 and 8 of 728 first uses still failed in the upgrades of those runs. The changelog says so.

**Tests.** `TopologyEventTest.showsDrainingNodeInFirstReadOfMovedNodeJsControlConnection`, and the three tests after it.
