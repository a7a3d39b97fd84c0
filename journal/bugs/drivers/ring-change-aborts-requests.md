# Tutti's own events made drivers abort running requests

**Found by** a model-run test of e44a114f.

**Symptom.** Three `set-rack` commands on four healthy nodes made the Python driver count 18 of 74,209 increments twice. Without retries it got `ConnectionShutdown`, also at a decommission.

**Cause.** The driver closes the pool of a removed host with its requests, and repeats them elsewhere. gocql, Node.js and Java 3 abort theirs too. Tutti removed a serving node in three ways:

- It sent `REMOVED_NODE` for a peer, only to make Python read the tokens.
- A decommissioned node left the node tables seconds before it began to drain.
- A node that had moved away was announced as removed, even if another member had taken its address. This one was found by reading.

**Fix.** Python rebuilds its ring when it reads a peer's new rack, and keeps the pool. So its control connection is shown one renamed rack, and 3 s after that read the true one.
A decommissioned node stays in the node tables of each control connection for 10 s, with one placeholder token, and is announced as [draining](../../design/draining.md). Java 4 needs none of that.

| Rejected, without a run | Why |
|---|---|
| Leaving Python with its old ring | A growing share of its requests would take an extra hop until the application restarts |
| Draining the peer before its false removal | It takes a healthy node out of every Python client's rotation at once |
| Draining a node from the start of its decommission | A small cluster finishes before the drivers have left |

**Result.** With the fix, none of 50,616 increments was counted twice in the same test. In a decommission, two sessions each of Python, gocql and Node.js sent 22,117 increments without retries, and got no error.
One session of each had the leaving node as its contact point. On e44a114f the same run gave four errors, at least one with each driver.

**Cost.** Two reads of the node tables per Python session and ring change, in place of one. Drivers other than Java 4 list a decommissioned node 10 s longer.

**Tests.** `TopologyEventTest.makesThePythonDriverReadAllTokensWithoutRemovingANode`, `drainsADecommissionedNodeBeforeItsRemoval` and `announcesNoRemovalOfAnAddressThatAnotherNodeHasTaken`.
