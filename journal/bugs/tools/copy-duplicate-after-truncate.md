# Rows of a finished import returned after `TRUNCATE`

**Found by** a model-run test of the shell, on real processes.

**Symptom.** The shell's packets to one node were lost for 6 s. `COPY FROM` and a later `TRUNCATE` succeeded, and then up to 20 of 61 rows returned.

**Cause.** The import completed those lines through other nodes. The kernel still retransmitted the first copies, even after the shell's exit.

**Fix.** The shell closes its connections with a reset, which discards unsent data, and does so as soon as an import has abandoned an attempt.

A node also refuses a write that is over 1 s old and was sent before a truncation of its table, or before a drop of that name in the last 10 minutes (`Request.requireNoLaterTruncation`). The age is the wait in the node, plus the amount by which
the request's default timestamp lags more than the connection's last correct one did. `USING TIMESTAMP` plays no part, so imports work. The lag counts only if the connection's correct timestamps span 0.1 s,
which sequence numbers do not, and this one is not behind them. It counts for 2 s of arrivals, so a client whose clock was set back is refused for no longer.

**Options that lost.** Dropping or refusing every timestamp from before the truncation would lose or fail imports, and the writes of clients with slow clocks.
Keeping the truncated rows to recognize their repeats would refuse a second import of the same file.

**Cost.** One more reading of the monotonic clock per write. A write that a driver's API backdates to between its connection's last request and a truncation gets `Overloaded`, for up to 2 s.

**What this fix left, and was thought to be unfixable.** A delayed write without a default timestamp, or with the first of its connection, has the same bytes and time of arrival as a prompt one from a client whose clock is slow by that delay.
A write that the application sends again is a new write. A delay under 1 s is left alone by choice: it is usual under load, and refusing it would fail ordinary writes beside a truncation.
In each case that attempt had no answer when the truncation began, and a write with an unknown outcome [may take effect later](../../../docs/reference/guarantees.md).

**Closed** by [ordering statements by the client's timestamp](../../design/statement-order.md), which replaced the estimates above.

**Tests.** `NodeLossRetryTest.importResetsConnectionWithAbandonedWrites`, `AbandonedAttemptTest`.
