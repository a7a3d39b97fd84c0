# A delayed conditional DELETE removed the same client's next lease

**Found by** a model-run test on real processes, with the lease recipe of the manual.

**How it showed.** The network held back a release for 5 s. The client repeated it on another node, and acquired the lease again. The first release then arrived and was applied, so a second client got the lease.

**Cause.** The round raised the late statement's timestamp above the newer row. Its deadline counts from the arrival, so only `cql.max_timestamp_lag` limited the delay. The recipe used one holder id for all acquisitions.

**Fix.** The recipe uses each id once. The round refuses an update that is over 1 s late if its rows have an atom that is over 0.5 s newer. [The design](../../design/late-conditional-writes.md) shows why no server rule is exact.

**Cost.** A client whose clock is over 1 s behind is refused on rows that others have just written.

**Tests.** `LateUpdateTest`. `TransactionWorkload` delivers some updates 3 to 14 s late, and fails with `a late conditional update was applied after a later one`.
