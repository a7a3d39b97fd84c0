# Draining without client errors

## Problem

Closing a client's connection fails the requests that are on their way, and a driver does not retry a statement that is
not marked idempotent. Under load there are always some: killing one node of three at 60,000 operations/s failed 44 to
57 requests. Protocol v4 has no message that asks a client to leave.

## Options

| option | outcome |
|---|---|
| Send `STATUS_CHANGE DOWN` | The Java driver ignores it while its connections to the node work |
| Answer `IsBootstrapping`, and close a connection when nothing is in flight on it | Drivers retry those answers elsewhere but keep sending, so the close still races with the next request |
| Also send `TOPOLOGY_CHANGE REMOVED_NODE` | The driver closes its pool in order, after the answers. It adds the node again on `UP` |

The first two were rejected from the driver's known behaviour, without a measurement.

The first version did all three, with the node announcing its own removal. It was tested only with the Java driver, and
failed in two ways. After a stop of all nodes, Java and Python sessions had removed every node and never reconnected. And
Node.js and gocql do not retry `IsBootstrapping`: a rolling restart at 500 writes/s cost them 5,380 and 431 errors.

## Choice

The node serves until a connection closes, and each driver gets the one signal after which it leaves in order. These were
found in the drivers' sources.

- **Java** finishes its requests only for a removed node. A node's own removal only [moves the control
  connection](../bugs/drivers/java-schema-refresh-blocked.md), and the next control node announces the lasting one. So a driver always keeps at least one node.
- **Node.js** shares its control connection with requests and never removes that node, but stops using a node of another data
  center. The node tables say so to that connection only, and only after the event: a new client builds its ring once.
- **Python** retries on a closed connection. Closing only while nothing is in flight means that nothing runs twice.
- **gocql** aborts its requests on `DOWN` and `REMOVED_NODE` alike, so at first it got neither, and was closed like Python.

Six restarts of a three-node cluster, with all clients at once on a busy host, default settings and no idempotent statements:

| Client | Load | Writes | Errors |
|---|---|---|---|
| Java 4.9.0 and 4.19.4 | 500/s | 59,000 each | 0 |
| Python 3.25 | 400/s | 55,000 | 0 |
| Node.js 4.10 | 500/s; four closed loops | 62,000; 351,000 | 0; 0 |
| gocql 1.3.2, round robin; token aware | 500/s | 66,000 each | 5; 4 |
| gocql 1.3.2 | Four closed loops | 239,000 | 21 |
| gocql 1.3.2 with `SimpleRetryPolicy`, in a second run of three restarts | 500/s; four closed loops | 53,000; 77,000 | 0; 0 |

All of them resumed after a stop of all nodes. gocql also waits 10 s after `UP` for any release whose minor version is below 2, and does so
in turn for nodes that return within a second of each other.

Node.js and Java 3 could still [miss the return of a drained node](../bugs/drivers/drained-node-never-reconnected.md).

## An alias for gocql

No close by the server is safe while gocql selects the node: its pool hands out a connection until the reader has seen the end of
the stream. So the node must first leave the selection, without its pool being closed. gocql removes a host from the selection by
client address, but closes pools by host id. It therefore gets a second peer row with the node's client address and another id:

1. `NEW_NODE` for the alias makes it read the peers, and connect to the alias. So the draining node's port stays open for 3 s
   if it has an unrecognized client; a refused connection would take the real node down, with its requests.
2. That read triggers `REMOVED_NODE` for the alias, which the driver handles a second later. The node is no longer selected.
3. The node closes the idle connections. The driver marks it down, and selects it again after `UP`.

| Rejected | Why |
|---|---|
| An alias with the node's own peer address, which needs one event and no open port | It takes over the driver's entry for that address, so the node never returns if the control connection moves in between |
| Holding a stream, so that the pool prefers its other connection | Nothing protects the last connection |
| Showing the alias for a fixed time | A client that reads late would remove a node that has returned |

The same six restarts, again with all clients at once, and gocql's timeout at 10 s:

| Client | Load | Writes | Errors |
|---|---|---|---|
| gocql, round robin; token aware | 500/s | 95,000 each | 0; 0 |
| gocql | Four closed loops | 247,000 | 0 |
| Java 4.19.4; Python; Node.js | 400 to 460/s | 83,000; 77,000; 88,000 | 0; 0; 0 |

Three more with every setting at its default had no error either. Only gocql 1.3.2 could be tested. If it misses `UP`, it uses the node again
within a minute, but routes by its tokens only after the next `UP`. A stop with an unrecognized client now takes 5 s, as with Node.js.

Coordinators also stop choosing a draining replica for reads, so its exit causes no hedging.

## Another data center for Python

Closing a Python connection right after a response still races with the next request. The default retry policy hides that, but a
counter needs `FallthroughRetryPolicy`. The driver stops selecting a host whose data center changes, and keeps the pool open, so
running requests finish. Three more facts from its source shaped `PythonSubscriber`:

- It reads the node tables within 2 s of `UP` for an unknown address. After `NEW_NODE` it takes up to 10 s, and it ignores `MOVED_NODE` for a live host.
- It starts no reconnection to a host that is ignored when it goes down. So `DOWN` and `UP` wait until it has read the true data center.
  A new control connection gets `UP` for every serving node.
- It notices a closed control connection only on use, or at its heartbeat after 30 s, and would miss the next drain. So a draining
  control node requests another read during each one. The read that finds the connection closed moves it.

| Rejected, from the source | Why |
|---|---|
| `REMOVED_NODE`, which is handled at once | It closes the pool with its running requests. The default policy repeats those, so an increment would count twice |
| `DOWN` to move the control connection | The same for an ignored host, and without effect for any other |
| Showing the other data center to a new control connection at once | A new session would add the host without a pool or a reconnection |

`tutti rolling-restart` of three nodes, with Python 3.25, nodes and clients on three CPUs. Three sessions, one per contact point, ran three
threads of counter increments without retries:

| Build | Restarts | Increments | Errors |
|---|---|---|---|
| Closing after a response | 3 | 90,446 | 5 |
| Another data center | 6 | 198,783 | 0 |

In both runs, a session at one request per second and one with `RoundRobinPolicy` and default retries had no error. Every sum was exact, and
every session used all nodes afterwards.

A stop with a Python client now takes 3 to 5 s. If all other nodes stop during a drain, a session can keep the first node in the other data
center until its control connection is back, for which it needs one of the others. One session of three took about 20 s for that.

## Routing after a join

About a third of the requests of gocql and Java 4.9 reached a replica. Java before 4.15 reads all tokens only on a new control
connection, so that is closed. gocql never rereads a known node's tokens short of closing its pool. It now gets tokens per range,
with a newer node's ahead of the one it displaced, so the old tokens are shadowed. From 6 to 9 nodes, 594 of 600 requests of
gocql and all 600 of Java 4.9.0 and 4.19.4 reached a replica. The cost is 12,288 tokens per read of the node tables.

## What each driver is told

When a ring change ends:

| Driver | Join or departure | New tokens among the same nodes |
|---|---|---|
| Java 4.15 and later | `REMOVED_NODE` for the newest peer and `UP` for port 0, an unknown node. The driver reads all nodes, and adds that peer again | The same |
| Java 4.0 to 4.14 | Its control connection is closed, and it reads all nodes on the next | `REMOVED_NODE` for the newest peer, and the same 30 s later |
| Python | `NEW_NODE`, or a drain and then `REMOVED_NODE` | A renamed rack for 3 s. It first got `REMOVED_NODE` for a peer, which [repeated increments](../bugs/drivers/ring-change-aborts-requests.md) |
| Others | `NEW_NODE`, or a drain and then `REMOVED_NODE` | `MOVED_NODE` |

When a node drains:

| Driver | Leaves because | Requests that fail |
|---|---|---|
| Java | The control node announces the draining one as removed, and as new once it is down | None |
| Node.js | The node tables show the draining node in the data center `<name>-draining` | None |
| Python | The node tables show the draining node in the data center `<name>-draining`, and the connections close when idle | None. With a policy that ignores data centers, it is closed like any other client after 5 s |
| gocql and others | `system.peers` shows an alias of the node once, which is then removed. gocql stops selecting its address, and the connections close when idle | None with gocql 1.3. A client that ignores this is closed after 5 s, right after a response or in a pause |
