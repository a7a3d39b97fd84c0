# Steady expiries starved a partition's conditional statements

**Found by** a model-made test on three healthy nodes. Plain writes added a map element or a row with a TTL of 3 s twice a second.

**Symptom.** Every conditional statement on that row, or on that partition's static column, got `Overloaded` after 3 s, although it tested no expiring value.
`SERIAL` reads took 2 s, which is the Java driver's timeout.

**Cause.** A statement waited while its rows had a value that had expired within the last 2 s. When it ran again, the next value had.

**Fix.** No statement waits. A round that reads a value near its expiry stores its time with its accept, and later rounds take no earlier one.

| Other option | Why not |
|---|---|
| Wait only for the tested columns | `IF EXISTS` and reads of a partition still starve, and a failed renewal still takes 2 s |
| Judge by the ballot | It comes from the cluster clock, which lags for an hour after a stop of all nodes |
| Propose tombstones for the expired values | With their own timestamps they are backdated. With new ones they hide concurrent plain writes |

**Cost.** Within 2 s of an expiry, a round takes one more read, and a round of reads also takes a promise and an accept.

**Test.** `ExpiringValueTest`. The random workload now writes expiring values to its registers.
