# The purge fence fell behind earlier writes after a stop of all nodes

**Found by** a model-run test on real processes.

**How it showed.** After a stop of all nodes, purging resumed by a lowered grace period before the writes that the longer one had admitted
were on every copy.

**Cause.** `ClusterClock.getStampBound` subtracted the time since a moment, here a shard's start, from the clock. But the clock resumes
from the last seal, and does not run while a node waits for its peers. The bound was too low by that wait. Readiness after a restart used
the same bound.

**Fix.** The bound is never below the estimate at which the clock started, or to which it last skipped.

**Cost.** After a start, purging and readiness need a round from after the clock was set, not from after the start.

**Tests.** `ClusterClockTest.boundsStampsOfStartByLastSealWhenItResumesLate`. The script that found it was lost, so the case was not run
again on real processes.
