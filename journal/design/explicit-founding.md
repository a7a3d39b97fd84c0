# A cluster is founded only on request

**Problem.** An empty first seed founded a cluster once all seeds reported empty disks. Seeds that had lost their disks did the same, and served a
second, empty cluster under the addresses that clients knew. Four fixes ([1](../bugs/membership/old-cluster-stops-founder.md), [2](../bugs/membership/second-cluster-survives-new-seeds.md),
[3](../bugs/membership/former-seed-founds-cluster.md), [4](../bugs/membership/second-cluster-before-probe.md)) let the first cluster stop the second afterwards. Two tests still failed:
a seed that is cut off has the same disk, options and messages as at a first start.

| Option | Result |
|---|---|
| More rules for which of two clusters stops | The writes to the second are lost either way, and a leftover node had already stopped a healthy founder |
| A flag on `tutti node` | It stays in the service's unit file, and so is present at the start after a disk loss |
| A one-time command | Chosen. It costs one step for each cluster, which `cluster start` and `demo` take themselves |
| Only the first seed accepts the command, and the others forward it | Two nodes that list their seeds in different orders are both first |

**Design.** `tutti found` asks for one pass over the seeds. During that pass the node does not report itself as empty. Of two concurrent passes, at least one therefore
sees the other, provided that each node asks the other. An empty seed's answer carries its own seed list, so that the founder can require this.
A request that fails leaves no state; the command repeats it until its timeout.

A wiped seed that its cluster can reach should refuse even an operator's request. It listens for gossip probes, and founds no cluster in its first three probe intervals or within ten
of a probe. This replaces the wait of three intervals that every node of a cluster without keyspaces had at every start.

**Deleted.** `ForeignClusterCheck`, the probes of former seeds, the founding time in each ping, and that wait. A member still logs a probe from another cluster.

**`cluster.auto_found`** keeps the first seed's automatic founding for tests and the warm-up. Nothing stops a second cluster there any more, so it is off by default.

**What remains.** An operator who runs the command on wiped seeds that are cut off gets what was asked for, [unless the founder's marker has survived](../bugs/membership/founding-beside-paused-member.md). `cluster start` founds only if no node's directory has metadata.

**Tests.** `FoundingTest` in `cluster` has 50 seeds of concurrent requests with shuffled seed lists and power losses. The one in `integration-tests` sends two commands at once to a secure cluster.
Every simulator run founds by request, a random fault repeats the request on all nodes, and the checker fails on a second cluster id.

## When `cluster start` returns

In 2 of 28 starts, the first statement after `cluster start` was refused because the clock was not confirmed. The command checked the ports and the ranges, but not the clocks.
A node opens its port after 5 s without a peer, and measures a later peer only at its next probe. The command now also waits until every node reports that it coordinates,
and that report includes the cluster clock, which writes need. The failure did not recur in 28 further starts of the unchanged program, so the cause is inferred from the code.
