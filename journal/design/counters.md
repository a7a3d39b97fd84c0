# Counters

## Problem

Play counts that applications kept by reading and writing lost most concurrent increments: 327 of 1,600 survived. Every merge picks one
winner, and repair's sums and hashes rely on that, so an atom that adds was ruled out. In Cassandra a deleted counter can come back, and
it manages 8,000 increments/s on Zipf keys and 2,400/s on one counter. The targets on three nodes of two CPUs are 120,000/s and 10,000/s.

A counter is therefore one last-write-wins cell per writer. The open questions were how deletes, restarts and folding stay exact.
A randomized model of three replicas passed 10,000 histories with a cell's timestamp fixed at its opening time. A timestamp that
rises with each increment carries the whole sum over a delete, and revives it.

## How a writer learns of a delete

| Option | Cost | Verdict |
|---|---|---|
| Each replica reads before it acknowledges, and answers a covered cell with its tombstone | A new message, and a writer that moves increments to a new cell after it has sent them | The first design. That second step is the only place where an increment could count twice |
| **The writer reads at QUORUM first** | One more round trip, without a sync | Chosen. A failure before the write has had no effect, and replicas need no new code |
| A delete records the sums that it saw, and reads subtract them | No read for increments | Deleted rows stay live atoms, so limits and purging would need to know counters |
| A cell for every increment | No read and no forwarding | A busy counter grows without bound while a replica is down |

The read costs less than I expected. The profile of a node shows 9% in all storage reads together, and no other part of the writer above 4%.

## Durability before replication

The first design synced the writer's version before sending it, so that a restarted writer could keep its id. That puts two syncs in
sequence. With a new id at every start, the local replica only has to admit the write first, and all syncs run together. The price is a
cell per start and busy counter, until the next fold.

## The write window

The first design made the window a quarter of the table's grace period, checked by the replicas. `ALTER TABLE` can change that period
under a fold in either direction, and each direction needs a fence. A window from the cluster's identity never changes. A counter table's
grace period is raised to four windows instead. The writer checks the window itself, since it assigns the HLC time.

With a window of 15 minutes, most increments of a cold counter open a cell. They fold the old ones in the same mutation, from the rows that they have read
anyway, so folding needs no background task.

Two holes came from reasoning about restores. A restore writes old cells with new HLC times, so a fold could cover cells that had yet to
arrive. And a restore into the same cluster gives a writer its own cells in another table. Folds now wait for the restore, and ids differ by table.

## Which replica writes

Three nodes had one CPU each and shared those with the client, on a machine with a load of about 35. The figures are leads, not results.
Each pair alternated on one cluster. Every final value was right.

| Writer | Zipf, increments/s | One counter, 32 clients, increments/s |
|---|---|---|
| The coordinator, if it is a replica | 36,200, 34,000, 42,100 | 10,900, 11,700, 11,000 |
| Always the partition's common replica | 33,300, 33,200, 33,100 | 15,500, 18,200, 14,200 |
| The coordinator, in a second series | 34,700, 33,700, 39,500 | 6,800, 10,400, 11,200 |
| **The common replica for 20 ms after a coordinator had 3 in flight** | 44,600, 37,200 | 11,000, 15,000, 12,700 |

Three writers of one counter make each other's reads differ, and each read then waits for a sync. One writer avoids that, but costs cold keys a hop.
Commit 5c384a09 has the first design of the table, and f0884a31 replaces it. Counting only the statements in flight gained nothing (12,300, 8,200 and 10,800/s): a round answers all of them at once, and the next three went local again.

On these nodes an increment took 42 to 68 µs of server CPU, and a plain write 36 to 47 µs. The target allows 50 µs.
An increment of 10,000 rows in one statement took 0.08 s, and the delete of a partition with a million counters 0.9 s.
