# Node.js and Java 3 never reconnected to a drained node

**Found by** a model-run test of drivers, on three nodes.

**How it showed.** The nodes were stopped one after another and started again. Two minutes later, Node.js (4 of 4 runs) and Java 3 (3 of 4) still had one or two of them down, and sent them nothing.
b18cc03 had the bug for Node.js only.

**Cause.** These drivers are shown a draining node in another data center, so they ignore it and schedule no reconnection. Only `UP` revives it, and a session without a control connection misses that event.

**Fix.** A second after such a driver registers for events, it gets `UP` for every serving node. Both then had every serving node up in 4 of 4 runs, two of them with a node left down.

**What remains.** In those two, Node.js sent its requests to one of the two nodes only. When it falls back to its contact points, it replaces that host's object, but keeps the old one in its ring,
which it builds once. The host then comes last in every query plan. No event makes the driver build its ring again.

**Cost.** One event per node for each new control connection.

**Test.** `TopologyEventTest.tellsANewControlConnectionOfTheNodesThatReturnedBeforeIt`.
