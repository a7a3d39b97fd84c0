# A restart left a node unused by Node.js for good

**Found by** a model-run test of drivers. b18cc03 has the bug too.

**How it showed.** A session sent some statements without a routing key. After SIGTERM and a start of its control node, the driver had that host up without a connection. After one rolling
restart it used one node of three, and the next restart failed requests. Any other client that prolonged the drain hid the bug.

**Cause.** The driver closes the pool of a host that it is shown [in another data center](../../design/draining.md), and reconnects only if `DOWN` arrives while it ignores that host. Closing the pool moves the
control connection, which first reads the true data center. The node, now without clients, exited just then. An `UP` before the true data center is read, and a drain of all nodes, leave the same state.

**Fix.** `NodeJsSubscriber` orders the steps by the driver's reads of the node tables: the other data center, `DOWN`, the true data center, the latest status. A pooled connection that becomes the control
connection goes through them for every peer that has not served since it drained. Three rolling restarts then failed no request, and the session used all nodes after them, as after three kinds of stop of all nodes.

**What remains.** The steps take up to 5 s, and are lost if the control node is killed before `DOWN` and the drained node serves again before the driver has another. That was not observed.

**A blocked event loop.** A second model-run test found a gap. The tracker assumed that the driver has applied the rows 200 ms after their read. If the application blocks its event loop for longer, the driver
handles `DOWN` before the rows and discards it. With tasks of 230 ms, five of six sessions lost a node in two rolling restarts, and one failed 7 writes; with tasks of 50 ms none did.
Each status is now repeated just before the response to the next read of the peers, when the earlier rows must have been applied. `UP` is sent only then.
Ten sessions, six of them with tasks of 230 to 400 ms, then kept all nodes and failed no request in two rolling restarts.

**Still open.** When all nodes were then stopped, the session with tasks of 400 ms had not read the true data centers within the last node's 5 s, and lost two nodes. A restarted node cannot tell
such a session from others, and taking each through the steps would close all its other pools. `sendsDownToNodeJsDriverThatIgnoredANodeWhenAllStopped` is the expected failure.

**Cost.** Three more reads of the node tables for such a control connection.

**Tests.** `TopologyEventTest.sendsDownForAnIgnoredNodeThatExitedWhileTheNodeJsControlConnectionMoved`, and the tests before and after it; `sendsDownAfterBlockedNodeJsDriverHasAppliedThePeerRows`.
