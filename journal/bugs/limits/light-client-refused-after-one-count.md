# One earlier expensive read put a light client in the expensive class

**Found by** a model-run test on real processes.

**How it showed.** A connection made 1,000 point reads and one `count(*)`. Seconds later, beside 600 connections that counted, two of its point reads got `Overloaded`.

**Cause.** A connection's estimate changed only when a statement ended, so the point reads waited among the counts.

**Fix.** An expensive statement that follows 16 cheap ones is an outlier. It is discarded if the connection has to wait after it was idle for 100 ms.

**Cost.** One further expensive statement of such a connection can start in the cheapest class.

**Test.** `OverloadTest.servesLightClientAfterOneExpensiveRead`.

## What remains

After several expensive reads in a row, or without idle time, the connection stays in their class until some point reads have got through. `servesLightClientAfterTwoExpensiveReads` shows it.
An estimate that decays with time was not built: a fleet's periodic expensive reads would all start in the cheapest class. An estimate per statement needs the gate to decode waiting requests.
