# What the tests on real processes found

The simulator has no drivers, no JVM start and no signals. These came only from real processes.

## The Java driver kept a stale ring after a shrink

After 12 nodes shrank to 6, the driver's replicas differed from the placement for as long as the test waited (3 minutes).
Answers stayed right, at the cost of a hop. A departure changes the tokens of the remaining nodes, so the server closed
the control connection to make the driver read all tokens again. The driver does read them, but rebuilds its token map
only if that refresh also finds a node added or removed, and the REMOVED_NODE event had already removed it. On growth the
NEW_NODE event caused warnings about duplicate tokens for the same reason.

Topology events now wait until no range moves. If tokens changed, a control connection is closed and gets no event.
Connections that carry data, which cannot be closed, still get the events.

## Closing the control connection wedged the Java driver

A `CREATE TABLE` timed out after 2 s. The wrong guess was a slow machine, and the test got a longer timeout; it then
timed out after a minute. The keyspace before it had a new replication factor, which changed the tokens, so the server
closed the control connection. The driver's schema refresh, a second after the event, found no connection, and the
session never refreshed again: every later schema statement hung.

The server now closes the connection only if a node joined or left, and at least 5 s after its last schema event. One
gap remains: a schema statement in the second during which the driver reconnects can still wedge it, as after any loss
of a control connection. [user-review.md](user-review.md) covers the tokens of a new replication factor.

## Joining nodes caused client errors

Six nodes joined at once and were given ranges in the epoch that admitted them, seconds before their shards listened.
Requests need a quorum of the target replicas too, and up to 40 of 200 a second failed. In the simulator a start takes
no time. A joining node is now admitted without ranges, and gets them once it serves.

## A test that proved less than it claimed

The test of convergence without hints killed a node, wrote, and restarted it. Its counterpart, with anti-entropy off,
expected `verify` to find differences and found none: a restarted node runs a round with every peer before it answers
reads. So neither test had exercised background anti-entropy. Both now pause the node with SIGSTOP, and the first keeps
the kill as a second phase.

## CSV variants

Of 75 variants of one file, 30 gave the expected rows, 19 had changed values that were stored as typed, and 24 were refused with the line and the
value. The other two have spaces around a text, which are kept, as RFC 4180 says. Ambiguous dates and numbers are refused,
not guessed.

## Open: a driver's ring after lowering the factor from 5

`ReplicationFactorTest` failed once, on commit 4d0ae48 and a busy machine, after passing in earlier full runs. Three minutes
after the factor went from 5 to 2, the open Java session still computed a wrong replica for a token. That costs a hop, never an
answer. The placement changes in a single step, so the test's expectation is right: the announcement that should make the
driver rebuild its ring did not work that time. The cause is not found, and the test is unchanged.
