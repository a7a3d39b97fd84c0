# Placement

## Problem

One table must give balance (5% at 150 nodes, 10% at 1,000), distinct racks, minimal movement, few peers and tokens per
node, any replication factor per keyspace, and equality with the replicas that stock drivers compute by walking tokens.

## Decisions

**One preference list per range, shared by all keyspaces.** A driver derives every keyspace's replicas from one token
ring, so the replicas for factor 2 must be a prefix of those for factor 3. A table per keyspace would balance each
perfectly, but only one of them could be token-aware. Not built.

**The first three slots are balanced as a whole.** Balancing slot by slot gives each of 1,000 nodes 4 or 5 ranges per
slot, so 12 to 15 in all, which is outside 10%. As one band it is 12 or 13. Further slots are balanced on top, so
creating a keyspace with another factor moves no data of one with factor 3.

**Rack validity as rounds.** The driver's rule (unused racks first, then anything) is sequential, which makes it awkward
to test a list with holes. Splitting the slots into rounds of distinct racks is stricter, local, and also spreads five
copies as 2, 2, 1. A property test compares it with a model of the driver's walk on random racks, factors and changes.

**Plan from the settled ring.** Planning from the previous target makes a cancelled join leave moves behind, because
the vacated slots need not return to their owners. Planning from the lists that the data has actually reached makes
cancelling exact, and no operation needs state of its own.

**Donors give in descending order of load.** That keeps a node from giving a range away and then needing another.
Movement is 1.00 times the minimum in every measured layout but two racks (1,188 copies for 1,184).

## What failed

| version | 150 nodes: mean peers at founding / after +15 / after −15 | mean tokens after −15 |
|---|---|---|
| each range to the least loaded node | 10.5 / 13.0 / 34.8 | 27.6 |
| vacancies filled in chunks up to the fair load; a donor keeps giving to one receiver | 8.0 / 10.1 / 13.8 | 8.7 |

- With two racks, the last chunk could find every allowed node at the fair load and fell back to single ranges, which
  left one node with 32 peers. Letting a chunk continue once it has passed the fair load gave 14.
- Factor 2 in a cluster grown one node at a time ranged from 341 to 1,024 ranges per node, because only slot 1 could
  swap with slot 2. Letting any slot of the prefix swap gave 682 to 683.
- Choosing the least loaded receiver range by range interleaves receivers, which would give a node only even ranges and
  so load only some of its shards. Ranges of one old run are interchangeable, so sorting their new lists fixes that at
  no cost in balance or movement.

## Churn

After all 150 nodes had been exchanged one by one, by joining and decommissioning, a node had 70 peers of 100 possible.
Its ranges were also scattered over its shards, of which each of 8 should have 10.25.
A change fixes how many ranges each node gives and takes, but not which, so
`PlacementRefiner` swaps positions by local search at no cost in movement or balance.

| Cost function | Peers, mean (max) | Busiest of 8 shards, mean (max) | Tokens, mean |
|---|---|---|---|
| None | 70.1 (82) | not measured | 72.9 |
| Square root of each pair's shared ranges | 24.4 (34) | 14.2 (20) | 67.1 |
| The same, after three turnovers | 24.0 (36) | | 81.7 |
| Plus 1/64 of a new peer per range already on the shard | 24.9 (34) | 12.7 (17) | 69.4 |
| 1/16 | 24.4 (36) | 12.0 (14) | 70.8 |
| 1/4 (chosen) | 24.7 (35) | 11.4 (13) | 65.8 |

Tokens still reach one per range, 12,288 in all, a third of what 150 Cassandra nodes with 256 each advertise. Only
planning in units of several ranges would cap them. The unit would have to shrink as the cluster grows, and each such
step would move more than the minimum. It has not been built.

## Decommissions in a row

Six decommissions of twelve nodes, a few seconds apart, moved 1.18 times the minimum. The guess was that each one abandons
the fills of those before. That was true, and not the main cause.

| Version | Result |
|---|---|
| Each plans from the settled ring | With no fill completing in between, the staying nodes start 553 fills of 256 ranges, where 384 suffice |
| A departure keeps the successors already chosen (95f2382) | 384. On real processes the staying nodes received exactly the minimum, but the total was still 1.17 |
| One command that calls the six nodes in turn | 1.22. The six epochs still let moves begin, and each ended the running pulls of the ranges that it changed |
| One request, whose changes share an epoch | 1.00 |

The first node to leave a rack of four gives a third of its data to the second, which passes it on. That is 1/6 of the
minimum, and no plan can avoid it without knowing who leaves next. Delaying every move to wait for further commands was
rejected: a move of 300 GB takes most of an hour, so a few seconds between commands cost nothing there.

## Results

Three equal racks, three copies, from `PlacementTest`:

| nodes | after | ranges per node | peers, mean (max) | tokens, mean (max) | copies moved / minimum |
|---|---|---|---|---|---|
| 150 | founding | 81–82 | 8.0 (13) | 7.9 (14) | |
| 165 | 15 join | 74–75 | 11.2 (27) | 14.7 (31) | 1.00 |
| 150 | 15 others leave | 81–82 | 16.1 (30) | 23.6 (45) | 1.00 |
| 150 | 150 times, one joins and an old one leaves | 81–82 | 24.9 (35) | 73.4 (82) | |
| 999 | founding | 12–13 | 6.6 (8) | 5.3 (9) | |
| 1,098 | 99 join | 11–12 | 8.6 (22) | 7.3 (11) | 1.00 |
| 999 | 99 others leave | 12–13 | 10.5 (22) | 8.9 (13) | 1.02 |

Minimal movement takes a little from many nodes, which splits their runs. Among the moves of that size the planner picks
those that share peers and keep a node's shards even, so peers level off at about 25. Tokens grow up to one per owned
range. `--replace` keeps the placement, so prefer it for exchanging machines.

## Ring changes on one machine

| Change, with 4.5 million rows and no other load | Rows received / minimum | Ownership afterwards |
|---|---|---|
| 6 to 12 nodes | 1.00 | 25.0% each |
| 12 to 6 nodes, in one `tutti decommission` command | 1.00 | 50.0% each |
| The same, by six commands 2 s apart, each of whose moves ended before the next | 1.17; all of the excess went to nodes that left later | 50.0% each |

These come from `tutti cluster start --nodes 6`, `tutti bench --listeners 100000`, `cluster start --nodes 12`, and the sum
of `tutti_repair_received_rows_total`; one run of each shrink, and two of the growth.

The sequence of `RingChangeTest` was also run with 4.5 million rows and `tutti bench --rate 6000`, on eight processors for
all twelve nodes and the client. It gave no wrong answer, identical copies, and no error but 49 requests in flight at the killed nodes.
p99 rose to 1.1 s as the moves began. With 10,000 operations/s the processors were exhausted then, and some 400 requests got `Overloaded`.

The integration test `RingChangeTest` grows 6 nodes to 12, replaces one and shrinks to 6, under 200 checked operations/s. It
sends SIGKILL to a source and a receiver during the growth and to a receiver during the shrink. On eight processors it
gave no wrong answer, and no error but 6 requests in flight at the killed nodes. p99 rose to 1.5 s as the moves began.
Doubling or halving a cluster gives many ranges two new replicas, whose quorums then wait for one of them, so nodes that
lack processor time fail requests then; smaller steps avoid that wait.

```sh
bin/test -pl integration-tests -am -Dtest=dev.tutti.integration.RingChangeTest -Dload.rate=200 -Dload.listenerCount=300
```
