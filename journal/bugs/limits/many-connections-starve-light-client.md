# Slow reads on many connections starved a light client

**Found by** a model-run test on real processes.

**How it showed.** Beside 300 connections per node that counted 5,000 rows each time, 95% of a light client's requests were refused.

**Cause.** Each connection got one request per turn, whatever its cost. With more busy connections than the limit, nobody was below an equal share.

**Fix.** Connections are classed by cost, and the classes get equal time; see [the design](../../design/admission-by-cost.md). The light client then had no error and a median of 0.17 s.

**Cost.** Fewer expensive reads run at once, so more of them wait at the gate: 8% timed out there on four processors.

**Test.** `OverloadTest`, the load "counts on many connections".
