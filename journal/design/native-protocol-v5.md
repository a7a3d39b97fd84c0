# Native protocol v5

Tutti speaks only version 4, and every documented driver falls back to it.

## Why version 5 is not offered

The Java and Python drivers choose the highest version that the server offers. So offering version 5 changes every existing application
at its next start, and it has to be as fast and as safe as version 4.

**It costs the Python driver time.** Version 5 wraps frames in segments with two checksums. These are a client's CPU times, in microseconds per
prepared read of 100 bytes, against one node of Cassandra 5.0.9 without compression. The runs alternated, and shared three CPUs with that node.

| Driver | Version 4 | Version 5 | Change of the mean |
|---|---|---|---|
| Python 3.25, 32 in flight, 15,000 reads a run | 301, 321, 306, 273 | 332, 360, 301, 312 | +9% |
| Java 4.18.1, 64 in flight, 250,000 reads a run | 7.7, 8.1, 6.6 | 5.7, 6.8, 9.3 | Within the noise |

The server's cost was not measured here. An earlier implementation, which was never committed, suggested 3%.

**An upgrade has a race.** Nodes apply the epoch that enables a feature at different moments. A Java session that negotiates version 5 with
one node can be refused by another, which it then stops using for good. A node cannot tell a negotiation from a pooled connection.
A fix that was not built: a node that lacks the feature confirms that its epoch is the latest before it refuses version 5.

**It needs a second run of every driver test.** The driver profiles for draining and for prepared statements were derived for version 4. Version 5 adds ids of
result metadata, which replace part of `PreparedIds`. None of that, nor TLS, logins, compression and overload, has been tested with it.

## What is lost

| Version 5 has | With version 4 |
|---|---|
| Checksums of frames | TLS detects corruption |
| A notice of changed result columns | Results carry their columns when the client's may be outdated |
| A keyspace for each request | `USE`, or qualified names |
| A reason for each failed replica | The error's message names one replica and its reason |
