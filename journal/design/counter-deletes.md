# Deletes of counters that arrive twice

## Problem

A driver repeats a delete after a timeout, and the first attempt can arrive [after later increments](../bugs/counters/repeated-delete-removes-later-increments.md).
Java and Python repeat the timestamp. Node.js and gocql read the clock for each attempt. The promise is that a delete removes the increments that were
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

## What remains

- A delete that is older than a stored one, with an increment after that, cannot be told from a late attempt. It is refused, although its client may only have a slow clock.
  The error is `Overloaded`, because every driver shows its message and applications repeat it.
- A speculative attempt with a later timestamp of its own is a new delete to the server. It is refused if an equal delete is less than 1 s older and a selected cell has a later
  increment. That misses an attempt that is more than 1 s later, or that reads before the increment and writes after it. Such clients must give the delete one timestamp.
- A request without a default timestamp gets one from its coordinator, so each of its attempts is a new delete.
- A delete that a writer has not seen can cover one cell of a statement and not another, if they were opened at different times. It takes an increment without a quorum, or a delete
  with an unknown outcome. Giving all cells of a statement one timestamp would open a cell of a static counter for every row.

## Wrong clocks

Tombstones now have wall times, while cells follow the cluster clock, which lags after a stop of all nodes. That is harmless, since a lower cell is easier to cover.
During a restore it is not: the snapshot's tombstones have yet to arrive. So cells are then opened at the wall time.

If all clocks were once ahead, a cell can lie years in the future, and every delete would be refused. A delete therefore still raises its timestamp to cover a cell that is over 10 s ahead.
