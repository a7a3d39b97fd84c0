# An import failed when a node went silent

**Found by** a model-run test of the shell.

**How it showed.** `COPY FROM` into a table with `gc_grace_seconds = 0` failed 35 s after SIGSTOP of a node: its timestamp was older than the grace period.

**Cause.** A line [keeps its timestamp](copy-retry-reorders-rows.md), and was repeated only when the driver's heartbeat closed the connection.

**Fix.** A write without a response also goes to another node every 5 s, to four at most. A shorter timeout was rejected, since it would fail large rows on slow links.

**Cost.** A write that takes over 5 s is sent several times.

**Test.** `NodeLossRetryTest.retriedLineDoesNotOverwriteALaterOne`, without the kill.
