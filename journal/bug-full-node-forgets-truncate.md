# A full node forgets a `TRUNCATE` beside an old disk (open)

**Found by** a model-run test of the metadata acceptors, on real processes.

**Symptom.** A `TRUNCATE` succeeded while one node was too full to store it. That node restarted while its only running peer had an old image. Both returned truncated rows at ONE,
and all 30 writes that the full node then acknowledged at ONE were lost. With three copies, QUORUM was refused.

**Cause.** One member may lack a durable copy of a change, since it plans nothing before it has a peer's epoch. `MetadataLease` accepts that of any peer, even one whose disk is unconfirmed.

**What a fix needs.** The marker could record the epoch that the disk refused, and the node wait for it. That was not tried.

**Test.** `KnownIssuesTest.returnsNoTruncatedRowAfterRestartOfFullNodeBesideOldDisk`, an expected failure.
