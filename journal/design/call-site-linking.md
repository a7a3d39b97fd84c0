# Linking lambdas at the start

## Problem

A lambda generates its class on the thread that first reaches it, and the JVM discards compiled code that contains the unlinked call site. The [warm-up](warm-up.md) rehearses a failure for that reason.
But a node skips the warm-up after a stop of all nodes. A class-loading log of such a node showed about 20 lambdas on its shard at a peer's death, and about 35 at its first flush, with two deoptimizations.
On a quiet machine these were stalls of up to 8 ms each.

## Options

| Option | Why not |
|---|---|
| Rehearse after the client port has opened | The scratch cluster would compete with the real load just when that is interpreted |
| Rewrite each lambda into a class at build time | A bytecode step in every module's build. Not built |
| The JDK's AOT cache | It links only the call sites that its training run has reached |
| Resolve the call sites through the JVM's compiler interface (JVMCI) | Chosen. Built in bb6251f2, removed, and restored; see below |

## Measurements

`ClassPreloader` now takes 2.7 s of CPU instead of 1.5 s, on its own thread. It loads 5,300 more classes into 10 MB more metaspace. Nodes with fewer than four processors do not link.

The two survivors of one headline run at 110,000 operations/s differed in this change. The one without it had 47 `COLD_CODE` stalls of 180 ms in all, and the one with it had 22 of 69 ms.
The second also ran a profiler, and had the kernel populate the block cache's chunks. Libraries and the cluster module are not linked, so such stalls remain.

The load generator linked its classes and the driver's too at first. The second of the kill then had a p99 of 13 to 58 ms, mostly in the client's I/O threads, against 9 to 13 ms before.
The cause was not found. The launcher now enables the interface only for nodes, and that was not measured again.

## Its removal

The linker was removed again, in the commit "Remove the linking of lambdas through JVMCI". Commit 58b5cbc6 is the last one that has it. It saved about 110 ms of stalls in one run, in which the nodes also differed otherwise,
and no window's p99 was shown to gain. It needed an experimental interface of the JVM in every node. The same code had probably slowed the load generator, for a reason that was not found.

## Its return

A log of class loading and deoptimization through a headline run, with data ten times memory, showed that the cost was greater than thought, and not limited to the kill. These are one survivor's events, on a busy machine and under a profiler:

| Event | On its shards |
|---|---|
| The kill | A chain of 11 lambdas on all three at once, 15 ms long, and six compiled methods discarded |
| The first hints, 0.2 s later | 16 ms |
| The first compaction; its end | 34 ms; 10 ms |
| The first read that waits for an epoch, and the first statement that waits for a lease | `Replica.read` and `StatementRunner.start` were discarded, in five compiled methods |

The optimizing compiler had a backlog on the workers' one processor, so discarded code stays slow for seconds. No rehearsal reaches every such path. Rewriting the lambdas in the build would not help the
load generator, whose driver must stay unchanged, and the unit tests would run other bytecode than the product.

The linker now also covers the cluster module, and the generator's driver. The two survivors of one run at 40,000 operations/s differed in it, and in the [warm-up after the port opens](warm-up.md#after-a-stop-of-all-nodes).
These are the 80 s from the healthy phase to the end:

| Survivor | Classes loaded | Deoptimizations | `COLD_CODE` in the outage |
|---|---|---|---|
| b57029c0 | 117 | 10 | Over 90 ms, the longest 14 ms |
| With both | 6 | 0 | Not among its 22 largest causes, of which the last had 3 ms |

The launcher enables the interface only if the JDK has its module. Without it, a node works as before.
