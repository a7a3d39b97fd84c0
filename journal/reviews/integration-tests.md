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

## A driver's ring that seemed stale after lowering the factor from 5

`ReplicationFactorTest` failed in two full runs in a row: three minutes after the factor went from 5 to 2, the open Java
session computed nodes 5 and 6 for token -3075958545494048769, where the placement had 1 and 6. The wrong guess, which
reached the changelog, was a lost announcement on a busy machine. With the driver's debug log, one run of five failed, after a correct rebuild.

The token gave it away: it is -683 * 2^52 - 1, the last token of a range. The test sampled the middle of each *joined*
range of the placement. With factor 2, lists such as (1, 6, 5) and (6, 1, 2) are joined, and if they have the same length
the middle is the last token of the first. There node 5 advertises its token, so a walk starts at node 5. The ring was
current, and a new session would have computed the same. Whether two such lists are neighbours depends on the order in
which nodes join, which is random. Computing all 120 orders without any process gave 32 failures, among them that very
token with those very nodes.

No choice of tokens avoids this. A list of n nodes needs n tokens, and a walk that starts after the first skips a node.
Moving them to the start of the next run would have passed the test and only moved the exception. The test now samples the
first and middle token of each of the 4,096 ranges instead of one token in each of about 12 joined ones, and
`PlacementTest` checks the walk up to the first advertised token and bounds the exception.

## Announcing new tokens without closing the control connection

Reading the Java driver for that failure showed real gaps in the announcement:

- The close came 5 s after a peer was announced as removed. A driver that handles the event later than it reconnects loses
  that peer for good. `DriverRingTest` forces this with a debounce window of 8 s.
- After a join or departure the server relied on the driver finding the node set changed. It may know the set already,
  from an `UP` event or a reconnection during the moves.
- Each close left a second in which a schema statement could wedge the driver.
- The driver combines rows of different epochs: `system.local` with `system.peers_v2`, or one peer's row after that peer
  comes up. A token that had passed to another node then appeared twice, and the driver kept its old map.

| Option | Outcome |
|---|---|
| Keep lists at the greatest length ever used, or always long | Rejected: a higher factor still changes tokens, or every cluster pays with more tokens |
| `REMOVED_NODE`, then `UP` for the same peer | Rejected: the driver keeps only the last event per address, so the two need a delay |
| List a node that does not exist, and remove it | Rejected: applications would see it |
| `REMOVED_NODE` for a peer, then `UP` for an unknown address | Chosen: an unknown node makes the driver read all nodes, and the missing peer makes it rebuild. It needs no delay and no close |
| Tokens that encode the node id | Chosen: no token ever changes its owner. The exception above grows from 2 to about 2^17 of a range's 2^52 tokens |

The Python driver followed a new factor and a departure with these events. The Node.js driver reads the new tokens but
builds its ring only when it connects; no event and no reconnection changes that.

A status event for that peer would replace the deferred removal, so for 30 s it is followed by the same two events. An `UP` at the
end of that time restores the peer if the driver's read timed out or overtook the removal.

## A ring change on two processors

`RingChangeTest` grows 6 nodes to 12 under 200 operations/s, kills two of them as the move begins, and allows no timeout.
On two processors it failed with 200 to 900 client errors. All runs below shared a host with a load average of 45 to 85
on 32 processors, so equal runs differ by a factor of several, and only the last step is clearly above that noise.

A profile of all nodes was flat: shard loops 37%, control loops 28%, C1 17%, start-up 9%. The steady state takes one of
the two processors. Logging every failed request, every stall of a loop and every epoch was more telling. Nearly all
errors fell into the 6 s after the joiners got their ranges. Half the ranges then get two new replicas, so requests wait
for joiners that have never replayed a ring change, run a round or answered a request. Each of those steps took 50 to
150 ms of CPU time in the interpreter, and a thread got 7 to 15% of a processor.

| Change, each on top of those before | Client errors per run |
|---|---|
| None | 207, 617, 911 |
| The proposer sends the planned ring, which all 12 nodes had planned for 0.4 s each | 109; 39, 174 and 128 with other JVM options |
| C1 keeps its priority. At nice 12 it starved, and the loops stayed in the interpreter | 63, 27, 119, 14 |
| One acceptor proposes the activation, which had taken five epochs; fills are reported once a second; the retry below | 66, 29, 8, 65 |
| A joiner runs the ordinary warm-up first, at a low priority | 8, 0, 0 |
| That warm-up includes a join | 0, 0, 0 |

| Rejected | Outcome |
|---|---|
| No bytecode verification, less inlining, other compile thresholds, huge pages | Within the noise |
| An AOT cache trained on a joiner of this test | Halved the start, but 0, 3 and 52 errors. It also needs jars and a training run in every build |
| Move at most one replica of a range at a time | Not built: with a node killed, a quorum needs the new replica all the same |

The test had turned the warm-up off, as all integration tests do. Below eight processors it now leaves it on, which only
affects the joiners. With more it keeps the cold join, because that is the harder case.

Three clean runs were not the end. The next had 36 errors: the warm-up's client gave up after 3 s on two joiners, which
then joined cold, and so early that the last joiner needed a second ring change. The client now outlasts the server's
timeouts, and the wait for further joiners starts over with each one that serves. Of seven runs after that, one failed two reads:
a joiner had not started its fill after 1.5 s and refused them, although they had 2 s. It now waits for 2 s, and eight runs of eight passed.

One kind of error was no timeout. A few writes failed after 90 ms with "has not caught up", naming an old replica. It had
admitted the write, lost the range in a cutover during the sync, and refused. With a replica killed, that refusal left no
quorum. It now answers that its metadata is newer, so the coordinator retries. This could fail the test on any machine; a
slow sync only widens the window.

## Subnets

A test chose a random subnet whose first three nodes had free ports. Another fork's cluster passes that check while its
nodes are starting or killed. A JVM now reserves a subnet by listening on its last address. No failure is known to have come from this.

## On two processors

The tightest test is `RingChangeTest`, which runs 13 JVMs and allows no timeout. From eight processors its nodes join
without a warm-up, which is the harder case; with fewer they warm up first. On two processors of a host whose other
processors were overloaded, it passed 8 runs of 8, each in about 130 s.
