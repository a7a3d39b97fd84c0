# Deletes of counters that arrive twice

## Problem

A driver repeats a delete after a timeout, and the first attempt can arrive [after later increments](../bugs/counters/repeated-delete-removes-later-increments.md).
Python repeats the timestamp. Node.js and gocql read the clock for each attempt, and so does Java unless the statement has one. The promise is that a delete removes the increments that were
acknowledged before it began, and keeps those that began after its acknowledgement, whatever the clocks.

## Options

These were compared by reasoning. Only the chosen one was built.

| Option | Verdict |
|---|---|
| Count the request's age from its arrival, as conditional writes do | It covers a paused node, but no delay in the network |
| Record the request in its tombstone, and skip an attempt that finds it | Two attempts can both read first. The one that writes last has the higher timestamp |
| Keep the request's timestamp, but raise it if it covers too little and no equal delete is stored | One attempt can see a cell that the other misses. That one is acknowledged, and the first then covers what is added to the cell |
| Refuse a delete that is older than the latest increment | A busy counter could never be deleted |
| Keep the request's timestamp, and open the cells after a recent delete at their request's timestamp | An increment that overtakes a delete by a millisecond gets the delete refused, without any fault. One statement's cells can also lie on both sides of a concurrent delete |
| **Keep the request's timestamp, and open cells as low as possible** | Chosen. A delete then covers every cell unless a later delete has preceded it |

## Deletes below other deletes

A model-run test found that [a delete could remove half of a statement](../bugs/counters/delete-splits-statement.md). These options were compared by reasoning, and the chosen ones were built.

| Option | Verdict |
|---|---|
| **Refuse a delete that is not above a stored tombstone inside its scope** | Chosen. It needs no further read, but misses a tombstone that another writer stores after the delete's reads |
| **Give all cells of a statement one timestamp if one of them is above a recent tombstone** | First rejected, and [chosen last](../bugs/counters/overlapping-deletes-split-statement.md#two-writers), since nothing cheaper was complete. A static counter gains a cell of 35 bytes for each row that is deleted and incremented, until a fold 15 minutes later |
| Read again after the write, and raise the tombstone | A late attempt would then remove later increments |
| Write an intent before the reads, above which every statement opens its cells | Complete, but it needs a new kind of atom and a second synced write for each delete |
| **Send all deletes of a partition through one writer** | Chosen as well. It helps only while the coordinators agree about the writer, but [the bug needed no fault](../bugs/counters/overlapping-deletes-split-statement.md) |

## Speculative attempts

Node.js and gocql give a speculative attempt a later timestamp, which [can remove later increments](../bugs/counters/speculative-delete-removes-increments.md). A refusal is always safe, but
a busy counter always has an increment that is later than the delete's timestamp, and must stay deletable.

| Option | Verdict |
|---|---|
| Refuse for 30 s after an equal delete, if an increment is later | A counter that is reset every 10 s would fail two of three resets |
| **Count the second from the first attempt's write, by its HLC time** | Chosen. A slow first attempt is the usual reason for a second one |
| **Refuse if every selected cell began after the delete's timestamp** | Chosen. A repetition with a new timestamp then succeeds. The cell stores its first update time |
| Write nothing new whenever the read shows no cell | An increment at ONE that the read has missed would survive a later delete |
| **Write nothing new if the delete also began before the first was written** | Chosen. One writer runs the attempts back to back, which would have made this race likely |
| Shorten the 30 s of the refusal again | Impossible without the old loss. A late speculative attempt and a new delete by a client with a slow clock send the same bytes after the same history. The first must keep the increments, and the second must remove them, so only a refusal is right for both |
| **Refuse no such delete of the Python driver** | Chosen. Its attempts share their timestamp, so a later one is a new delete. The update carries one more bit, under `SHARED_DELETE_TIMESTAMPS` |

## Slow clients

With a raised `cql.max_timestamp_lag`, [a client could never delete](../bugs/counters/slow-client-cannot-delete.md). The setting belongs to the coordinator and has no upper limit, so the backdating cannot follow it.
It is now a quarter of the write window, which keeps a client exact up to a lag of 3 minutes. An older delete is raised, but only if no stored tombstone could be its first attempt.
Using the node's time for every delete that is older than 20 s would have let a paused node's attempt remove later increments again.

## What remains

- With a raised `cql.max_timestamp_lag` or in `import_mode`, two writers, as while the common one is paused, can raise attempts that are over 3 minutes old to different timestamps. The raise must depend on the node's time, since the
  lag is unknown, so only consensus could make them agree. Refusing around each multiple would refuse a client with that constant lag for good. Raising only as far as the stored cells
  splits a concurrent statement.
- With the same settings, an attempt whose timestamp is over an hour old is a new delete if it arrives a write window after the first. Without that limit, a client whose clock is years behind could delete a counter only once.
- A client that lags by over 3 minutes is refused after a delete and an increment, until its clock has passed that delete. A fold counts as a delete, since it may have superseded one.
  So a client that lags by 15 to 60 minutes cannot delete a counter while that is busy. A first version ignored old tombstones of columns, and a test showed that a late attempt then removed later increments.
- A delete that is older than a stored one, with an increment after that, cannot be told from a late attempt. It is refused, although its client may only have a slow clock.
  The error is `Overloaded`, because every driver shows its message and applications repeat it.
- A speculative attempt can begin after the first was written, while the response is on its way. To the server that is the same history as a new delete by a client that has the response.
  If the counter has an increment from before the attempt, the new delete must remove its cell, and with it any later increment in that cell. So it is refused only within 1 s of the first write.
  If the attempt reads before an increment and writes after it, a new delete would have to cover the cell of an increment at ONE, which looks the same. Such clients must give the delete one timestamp.
- A request without a default timestamp gets one from its coordinator, so each of its attempts is a new delete.
- A delete that a writer has not seen can cover one cell of a statement and not another, if they were opened at different times. It takes two increments without a quorum, or a delete
  with an unknown outcome that stays unseen for longer than cells are backdated. A new cell for each increment without a quorum would grow without bound in an outage.

## Wrong clocks

Tombstones now have wall times, while cells follow the cluster clock, which lags after a stop of all nodes. That is harmless, since a lower cell is easier to cover.
During a restore it is not: the snapshot's tombstones have yet to arrive. So cells are then opened at the wall time.

If all clocks were once ahead, a cell can lie years in the future, and every delete would be refused. A delete therefore still raises its timestamp to cover a cell that is over 10 s ahead.
