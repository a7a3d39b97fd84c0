# Node.js and Java 3 never reconnected to a drained node

**Found by** a model-run test of drivers, on three nodes.

**How it showed.** The nodes were stopped one after another and started again. Two minutes later, Node.js (4 of 4 runs) and Java 3 (3 of 4) still had one or two of them down, and sent them nothing.
b18cc03 had the bug for Node.js only.

**Cause.** These drivers are shown a draining node in another data center, so they ignore it and schedule no reconnection. Only `UP` revives it, and a session without a control connection misses that event.

**Fix.** A second after such a driver registers for events, it gets `UP` for every serving node. Both then had every serving node up in 4 of 4 runs, two of them with a node left down.

**A second bug.** In those two, Node.js sent its requests to one of the two nodes only. When it falls back to its contact points, it replaces that host's object, but keeps the old one in its ring,
which it builds once. The host then comes last in every query plan. No event makes the driver build its ring again.

The old object works if it is reconnecting, as after `kill -9`. After a drain it was not, for one of two reasons. The last node had stopped before the driver read the true data center again.
Or the driver had read it, but still ignored the host, since it reconsiders one that is down only on a status event.

**Second fix.** The last node keeps such a control connection until that read, for at most 5 s, and `DOWN` is repeated after it. Eight sessions had a reconnection policy that favors the fallback:
six lost a node before the fix, and none after. A session can still lose one if its control node is killed within about 3 s of the drained node's exit, and all others stop. That costs a hop and no request.

**Cost.** One event per node for each new control connection. The last node's stop took 2.7 s instead of 0.6 s.

**Tests.** `TopologyEventTest.tellsANewControlConnectionOfTheNodesThatReturnedBeforeIt`, `repeatsStatusOnceTheNodeJsDriverHasReadTheTrueDataCenter` and
`lastNodeWaitsUntilTheNodeJsDriverHasReadTheTrueDataCenter`.
