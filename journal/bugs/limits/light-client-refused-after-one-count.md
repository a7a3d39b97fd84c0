# One earlier expensive read put a light client in the expensive class

**Found by** a model-run test on real processes.

**How it showed.** A connection made 1,000 point reads and one `count(*)`. Seconds later, beside 600 connections that counted, two of its point reads got `Overloaded`.

**Cause.** A connection's estimate changed only when a statement ended, so the point reads waited among the counts.

**Fix.** An expensive statement that follows 16 cheap ones is an outlier. It is discarded if the connection has to wait after it was idle for 100 ms.

**Cost.** One further expensive statement of such a connection can start in the cheapest class.

**Test.** `OverloadTest.servesLightClientAfterOneExpensiveRead`.

## Several expensive reads

A second expensive read at first cancelled the outlier. Now the 16 cheap statements allow one reset of the estimate, however many expensive ones follow. The cost is the same, and
`servesLightClientAfterTwoExpensiveReads` failed before.

A connection that is never idle, or whose reset went to another expensive read, still waits in that class until one of its point reads has got through.
An estimate that decays with time was not built: a fleet's periodic expensive reads would all start in the cheapest class. An estimate per statement needs the gate to decode waiting requests.
