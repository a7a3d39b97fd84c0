# A PREPARE behind a backlog was refused, or looked futile

**Found by** model-run tests: the first on real processes, and the second by reading the code.

**How it showed.** The Java driver prepared a statement again on a cold node and got `Overloaded`, which it reports as an unexpected response.
In a unit test, a statement whose PREPARE waited for over 2 s got `Invalid`, "The types of the statement's bind variables have changed", although no type had.

**Cause.** A PREPARE waited behind its connection's requests, and expired with them. Meanwhile the executions before it alternated with the results of other statements' PREPAREs, which is how a driver's futile retries look.

**Fix.** A PREPARE waits for up to 10 s, which outlasts the requests before it, and then starts in the class of control connections. It has room in the queues beyond that of other requests.
It does not overtake them, since one may be a `USE`. Retries count as futile only after 2 s in which no request of the connection has waited for 100 ms.

**Cost.** A driver that retries in vain gets its `Invalid` only once the backlog has ended. The queues may hold 3 and not 2.5 times their target. Beyond that, or without memory, a PREPARE is still refused.

**Tests.** `AdmissionTest.servesPrepareBehindRefusedRequests` and `reportsNoChangedTypesWhilePrepareWaits`.
