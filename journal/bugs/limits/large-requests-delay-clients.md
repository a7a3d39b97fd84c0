# Large requests delay other clients (partly fixed)

**Found by** the [independent check](../../reviews/independent-check.md), beside `tutti bench hostile`.

**How it showed.** While 48 connections read values of 14 MiB at QUORUM, another client's read of 100 KiB took about 4 s. So did the first run of any `SELECT`, whose size is unknown.

**Cause.** A memory pool granted its bytes in the order of the requests, so a reservation above 256 KiB waited for one turn of every other connection.

**Fix.** The smallest waiters pass the oldest one, by up to half of its size in total. A large request therefore waits for at most half as many bytes again.

Three nodes with 1 GiB each shared two cores with the clients; three runs of 40 s per build:

| Build | Read of 100 KiB: median | Slowest request of the other clients | Large reads: succeeded, failed |
|---|---|---|---|
| Before | 3.6 to 4.6 s | 3.7 to 5.3 s | 389 to 561, 18 to 67 |
| After | 0.09 to 0.10 s | 0.8 to 0.9 s | 336 to 394, 48 to 90 |

**Rejected,** by calculation. With virtual finish times, a large request would wait for hundreds of rounds of smaller ones, and so time out.

**Second fix.** If the first run of a `SELECT` would wait, it assumes a result of 32 KiB, which the memory for small reads covers. If the result is larger, it starts over, at the cost of one read.

**Third fix.** A reservation of up to an eighth of the pool's shared part no longer waits for larger ones, until such reservations hold a quarter of it. That quarter was already allowed beside an oversize reservation, but only
for holders that came first. With a heap of 1 GiB it covers results of about 1 MiB. It was not measured on real nodes.

**What remains.** A larger read still waits for the large one that is running. All requests wait for the processors and the collector that it keeps busy.
A fix needs values that are split like rows, which changes every format.

**Cost.** Fewer large reads succeeded under this overload, as the table shows; the runs varied widely.

**Tests.** `MemoryBudgetTest.smallerWaitersPassEachOldestOneByHalfOfItsSize`; `ResultMemoryTest.servesReadAheadOfMuchLargerWaiters` and `servesFirstSmallReadWhileLargeResultHoldsThePool`.
For the third fix, `ResultMemoryTest.servesMediumReadWhileLargeResultHoldsThePool` and `MemoryBudgetTest.mediumReservationsNeitherWaitForNorDelayOversizeOnes`.
