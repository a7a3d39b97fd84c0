# Keeping a statement with several counters whole

## Problem

A cell is the sum of its writer's increments, so a later version [carries a part of each earlier statement](../bugs/counters/statement-partly-visible.md) to a replica that missed it.

## Options

The figures are estimates for a counter with 1,000 increments/s, at 35 bytes per cell. Only the chosen option was built.

| Option | Cost | Verdict |
|---|---|---|
| Open a new cell after each write that a replica has not acknowledged | 126 MB per hour of an outage | Rejected |
| Send all the writer's cells of the row | Nothing | It misses static counters and batches |
| Derive the writer's id from the set of cells that the statement changes | No state at all, but a static counter gets a cell for each row of its partition | Rejected, although it is exact |
| Send unconfirmed writes again, and change the id whenever they exceed a limit | A cell every few seconds of an outage | Half of the chosen one |
| Send nothing to a replica that missed one, and change the id before resuming | One cell per outage, but one per refusal of an overloaded replica | The other half |
| **Send again to live replicas, withhold from the others** | One cell per outage, and at most 13 KB per hour and writer beside a live replica that keeps failing | Chosen |

`CounterAtomicityTest` shows the two ends: 50 statements without a fault open no further cell, and 20 statements of 400 rows beside a replica that misses them all open fewer than 3,000 cells for 2,300 rows.

A hint is safe if its write was, since it contains whatever its replica had not confirmed.
