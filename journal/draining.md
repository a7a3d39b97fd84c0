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

## Choice

A draining node does all three. It closes only connections that have been idle for two seconds, which is longer than
the driver's one-second debounce of topology events. `RollingRestartTest` restarts three nodes under checked load with
no error. The cost is that every client rebuilds its token map twice per restart, and that the Java driver
warns about the replication factor if the cluster has no more nodes than that. A client that ignores events can
still lose a request when `client.drain_timeout` ends.

Coordinators also stop choosing a draining replica for reads, so its exit causes no hedging.
