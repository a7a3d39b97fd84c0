# Adopting an epoch

## Problem

A shard applies a new epoch in one task, so that no request is judged by half of it. That task took 5 to 7 ms in a join, and 14 ms for a new keyspace on a node with one shard.

## Where the time went

A profile of one node with six shards through schema changes, a join, a decommission and a replacement (`bench/ring-changes`), on a busy machine.

| Cost | Without a warm-up | With it | At 150 nodes |
|---|---|---|---|
| All adoptions of the node | 77 ms | 53 ms | |
| Of that, in the interpreter | 27% | 17% | |
| Creating, relinking and indexing the changed replicas | About 3.5 µs each | About 2.5 µs each | A shard has 14 replicas per keyspace instead of 683 |
| Comparing the unchanged ranges | | | Still 683, each with its own arrays |
| The tokens of `system.peers` and `system.local`, per epoch in which a driver asks | | | Up to 12,288 numbers as sorted text, on a shard's loop |

The last column is by calculation. So adoption itself gets cheaper as a cluster grows, and the drivers' reads that follow it cost more.

## Options

| Option | Verdict |
|---|---|
| Apply a range when a request first needs it, and the rest in background steps | Not built. Rounds, pulls, purging and status all iterate over the replicas, and the log must record a range before its first write. Each would need a second state, to save about 1 ms a few times per ring change |
| Prepare the new state beside the old, and then switch | Not built. The first request from a node with the later epoch forces the switch, within a millisecond under load |
| Lower the JVM's thresholds for compiling | Not built. It would remove at most the interpreter's 17% |
| **Move the work per range out of the methods that run once per epoch** | Those methods are never compiled, and their loops ran in the interpreter, one of them over all 4,096 ranges |
| **Compare replica sets by identity first** | An epoch keeps the instances that it does not change |
| **Encode the tokens on the control loop, once per ring** | A shard only copies them into the rows |
| **Rehearse `ALTER TABLE` in the warm-up** | The first one took a shard 10 ms, in the parser and in class linking |
| **Let the rehearsal of a join finish** | On a quiet machine it had met [its deadline](warm-up.md#other-statements) |
| **List a shard's held ranges from its replicas** | Each replacement, removal and exclusion asks for them. Two streams over all ranges took 6 ms, half of it in linking lambdas |
| Keep the prepared statements whose tables a schema change leaves alone | Not built. A plan would have to record all that it depends on, and an omission would give wrong answers |

## Result

The longest adoption by one shard in the same scenario fell from 5.0 to 1.8 ms of processor time, in one run each on a busy machine. The changes were not measured apart, and those for 150 nodes not at all.
[The runs under load](../measurements/latency-by-event.md#ring-changes) still miss 5 ms.
