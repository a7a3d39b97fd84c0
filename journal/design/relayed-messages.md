# Relaying messages around a broken link

## The problem

With one replica down and no link between the other two, [forwarded statements failed](../bugs/replication/broken-link-ends-quorum.md), although other nodes reached both.

## Options

These were judged by reading. Only the last was built.

| Option | Verdict |
|---|---|
| The coordinator runs the Paxos round itself | Covers only conditional statements. A counter's writer must be a replica |
| The coordinator relays the requests of a round | Needs a relay in each kind of request. Token-aware drivers would still choose the two replicas, which refuse |
| Relay around every broken link | Doubles the traffic of a link that no quorum needs |
| **Relay in the transport, where a quorum needs the link** | Chosen. The transport may already delay, reorder and lose messages, so no protocol changes |

## What was built

`LinkMonitor` sends nothing until some node is down or has failed a probe. It then pings the peers that a quorum depends on. If two successive pings fail while a ping through a third node succeeds, it selects that relay.
The ping through the relay also selects it at the peer, for the responses. A selection ends with the first direct answer, or 4 s after the last ping.

A replica checks its links before a request needs them, since a forwarded statement has no time for a second attempt. Other coordinators wait for a failed probe.
At 150 nodes with a rack down, checking all of their links would take 100 pings a second on each node.

## Limits

- Only shards relay. A schema change at an end of the link still needs a majority of the acceptors that it reaches directly.
- One relay carries all traffic of the two nodes.
- The first requests of a coordinator that is no replica can time out, as at any undetected fault.
