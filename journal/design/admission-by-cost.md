# Admitting statements by cost

## Problem

The gate of [Shedding load](overload.md) counted statements, with one limit for a shard. Model-run tests on real processes broke it in four ways:
[statements that end at once](../bugs/limits/inline-statements-block-loop.md), [expensive reads on many connections](../bugs/limits/many-connections-starve-light-client.md),
[wide batches](../bugs/limits/wide-batches-bypass-admission.md) and [one slow replica](../bugs/limits/slow-survivor-fails-other-ranges.md).
The real resources are the loop's time, the requests in flight, and each replica's capacity.

## Who goes next

Only the last option was built. The others were judged by reasoning.

| Option | Verdict |
|---|---|
| Let a connection without a running request always start one | A light client gets one request per latency, and thousands of connections void the limit |
| Charge each connection the time that its requests are in flight | A light client's requests wait in the same queues, so it seems heavy: 20 a second of 0.3 s are 6 slots, and its share is below 1 |
| Deficit round-robin or fair queuing over connections, by cost | In a schema refresh each of 1,000 connections uses about 4 ms. A client with 100 requests a second uses more during the burst, so it would go last |
| Class each request by its statement id | Right from the first request, but a light client that uses the same statement on small partitions is classed as heavy |
| **Classes of connections by recent cost, with equal time per class** | The number of expensive connections does not matter, and there is no priority queue |

The cost is modelled: 10 µs per request to replicas, 500 ns per examined row and 4 ns per byte. The time on the loop is measured.

**Measured time was at first trusted too far.** It counted for every statement, capped at four times the estimate. On four processors the light client still drifted into the class of the
counts, and 7 to 20% of its requests were refused. A log of the queues showed that. The probable cause is that a write wakes other threads, which preempt the loop for milliseconds.
For a read or write, measured time now counts only up to 1 µs per character of its text, and the light client had no error.

**A burst allowance for all classes failed** in the simulator: 8,192 slots of wide writes were 2 s of work. Only cheap statements now exceed 1,024 slots.

**A statement's slots are at most a quarter of the limit**, unless it has that many requests in flight. Otherwise one expensive statement blocked its own connection.

A budget of 0.5 ms for every iteration would queue requests at ordinary saturation, so it is 2 ms until the shard is overloaded. Its timer is set only when half is used.

## Statements that a connection has not run

A connection's history [says nothing until one of its expensive statements has had a turn](../bugs/limits/unclassified-requests-starve-light-client.md). The last two options were built.

| Option | Verdict |
|---|---|
| Move a refused connection to a later class | A light client is refused together with the others |
| Turns among the statements of a class | The expensive ones would still hold the class's slots |
| The greater of the connection's and the statement's cost | A light client that uses the same statement on small partitions would stay among the expensive ones |
| The same, unless the statement has been cheap on that connection | The light client's errors fell from 231 to 4, in one stall of 2.9 s soon after the load began |
| **Also move running statements as soon as one with their shape has proved expensive** | No error, and at most 147 ms, in one run |

**That at first delayed a connection's cheap statements behind its own scans.** `SustainedFaultHeapTest` showed it: fewer writes reached the replicas, whose backlogs filled later.
An expensive request with two cheaper ones directly behind it now waits in their class.

An id alone would miss simple statements and batches, so the shape also hashes a text's words without its constants, and the size of the body. A shape's cost is the modelled one: measured time would let one pause of the thread class a statement for all connections.

## Slow replicas

Again only the last was built.

| Option | Verdict |
|---|---|
| A limit per replica in the coordinator, which refuses at once | Clients with bounded concurrency pile up on the slowest node, and would get errors where they are slowed today |
| The same with a queue | It knows no connections, so a light client starves there, and the waiting reads hold result memory |
| One pool for all slow ranges | A healthy node that pauses once for 100 ms would share a queue with the stalled one |
| **A pool for each set of slow replicas, with the gate's rules** | Below |

The coordinator's attempts mark the replicas that they still await after 100 ms. A statement looks up its partition only while some node is marked. If it has to wait, its attempt ends,
so it holds only its body. Statements that started before the mark move too, once anything waits at the gate.

A connection's limit of 512 was at first per pool. In the simulator a second pool appeared, for the slow node together with a briefly overloaded one, and the connection reached 1,111 requests.
The limit now covers all pools, and [depends on the driver](../bugs/limits/brief-replica-pause-refuses-requests.md).

## Bursts

The time budget [made the gate refuse bursts](../bugs/limits/bounded-load-refused.md). Only the last option was built.

| Option | Verdict |
|---|---|
| The long timeout for any backlog below 8,192 | A lasting overload of expensive statements would answer nothing within a driver's timeout |
| Refuse only connections whose backlog still grows | A cold node reads a burst slowly, and a driver without free stream ids does not grow |
| Never read a connection whose queue is full | Nothing bounds the time to a refusal |
| **The long timeout, and unread sockets, for a backlog's first 5 s** | 2 x 750 batches had no error in six bursts |

Three cold nodes on four processors of a busy machine got 18,000 requests in 6 s. Semicolons separate runs.

| Design | `Overloaded` | Served in the first 2 s |
|---|---|---|
| The previous release | 2,907; 1,877 | 2,736; 3,765 |
| Bursts alone | 331; 884 | 1,099; 893 |
| Also count a sixteenth of a cheap statement's time above 10 µs | 0; 674 | 2,820; 2,942 |
| **Instead, a minimum number of cheap statements per iteration** | 0; 0 | 1,734; 3,995 |

The minimum changes nothing within the budget. Both at first applied beside expensive statements too, and the light client of `OverloadTest` then timed out beside wide writes.
Other seeds [do that without either](../bugs/limits/wide-batches-bypass-admission.md#what-remains). The minimum now applies only while no pool has an expensive request.

## Cost

`RequestPathBenchmark` shows about 64 bytes more per statement, for the fields of `SlotHolder`. Its times varied too much on a busy machine to show a difference.
`zolt` at saturation, with three nodes on two processors that were still compiling, gave 10,152 and 9,874 operations/s before, and 8,696 and 11,764 after.
Steal was 4% before, and 8% and 0% after, so **the cost in throughput and latency is not yet measured**.

## What remains

- Scans, and the log entry of a logged batch, are not attributed to a replica. Neither is a replica that is slow only for statements forwarded to it.
- A running statement of several partitions moves only by its last one.
- A replica's hidden work, such as skipping tombstones, is not in the cost. Such reads share the cheapest class.
- Connections whose usual statements all turn expensive at once share the light client's class until each has finished one.
- The simulator charges for messages only, so a read of the local replica takes no time. Random seeds charge nothing.
