# A table that was created while all clocks were ahead purged nothing

**Found by** a model-run test of clocks, on real processes.

**Symptom.** After a `TRUNCATE` while all clocks were a year ahead, and their correction, 9.4 MiB of expired rows stayed.

**Cause.** The table recorded the wall time as its creation, and purges nothing until one grace period after that.

**Fix.** From protocol version 4, the first live acceptor checks every 5 s for a creation time that is over 10 s in the future, and has it set to the present. The present is the later of
the wall time and the cluster clock, so clocks that are behind change nothing. It is a schema change, and so fences purging as a shorter grace period does.

**Options that lost.** Recording the cluster clock. It lags for an hour after a full stop, which would shorten or remove a new table's period for importing old timestamps.

**Cost.** The table's first grace period starts again at the correction.

**Tests.** `CreationTimeTest`.
