# Query tracing

## Problem

A traced request got only a warning, so `TRACING ON` and the drivers' trace calls failed. A driver takes a trace's id from the response,
and then reads `system_traces.sessions` and `system_traces.events` through any node.

## Where a trace is kept

| Option | Outcome |
|---|---|
| Replicated tables, as in Cassandra | Rejected without a measurement. Each traced request adds synced writes, repair and compaction to the cluster that is being diagnosed. The size is bounded only by a TTL, and the trace of a timeout may itself time out |
| The coordinator's memory, and other nodes ask all nodes | 149 calls for each read in a cluster of 150 |
| The coordinator's memory, with its node id in the trace's id | Chosen. One call, and the trace is complete before the response leaves, so drivers never poll |

A trace is lost with its coordinator, and one busy role can displace the traces of others from the 4 MiB. Drivers read a trace within
milliseconds, so neither matters for them.

## What a trace holds

`TracingDataService` wraps the data service for a traced statement only. The callback carries the trace to the shard that coordinates,
where `Attempt` records each request to a replica and each response. No message between nodes changed, so replicas record nothing
themselves, and a forwarded statement shows only its replica and its outcome. A traced read is never coalesced with another.

An untraced statement allocates nothing for tracing. It tests null fields, and calls `RequestCallback.getTrace` once for a write and twice for a read.
A traced one reserves 40 KiB of the request pool, which bounds the traces that are being recorded.

## Rights

Cassandra lets every role read all traces, with their bound values. Here a trace belongs to its role, identified by name and creation epoch.
Bound values are not kept. Only reads and writes keep their text, because another statement can hold a password.

## What failed

The shell first tried to print the trace of a failed statement. The server sends the id with the error, but the Java driver's exception does not carry it.

## Tests

`TracingTest` covers contents, bounds, rights and upgrades. `DriverTest` traces with all four drivers, reads a trace through every node, and stops its coordinator.
