# Upgrades without a stop

## Problem

The handshake required equal versions, so every change of a message needed a stop of all nodes.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A version per connection, and an encoder per version | Covers messages but not files or metadata, which are relayed and stored, and a node that had written new files could not go back |
| Gossip each node's version | Nodes would switch at unrelated moments, and nothing orders a downgrade against the switch |
| An operator's command that switches | It is forgotten, and the next release then finds a cluster two versions back |
| Record each member's newest version in the metadata; the cluster's is the minimum | Chosen |

The minimum needs no field of its own, and never falls because a lower version is neither admitted nor recorded. A node that goes
back must have that recorded before its shards start, so Paxos orders it against the last upgrade. A node that goes forward
records it afterwards, so an upgrade does not depend on the acceptors.

This release has one version, so no format depends on the switch yet. `RollingRestartTest` stands in for the next release by
compiling `ProtocolVersions` with a higher newest version.

## Checks on running clusters

`RollingRestartTest` mixes releases under load, but its switch follows a stop of all nodes. So three nodes at 5,000 operations/s were also
taken forward (3, 2), back (3) and forward (1, 3). The last start switched the version, the old release was then refused by name, and no request failed.

Six nodes of 1441405 with 4.6 million rows had the same values and write times after a stop and an upgrade. One node that was upgraded
too early named both protocol versions, but showed two faults. It reported a repair lag of 0 s, because a node without peers has no cluster
time; it now uses its wall time. And the new command failed on an old node with a JSON error; it now names the release as the cause.
