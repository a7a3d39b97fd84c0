# Schema statements in one keyspace refused the writes of all others

**Found by** a model-run tester. A role with rights on one keyspace repeated `ALTER TABLE ... DROP IF EXISTS` with 1,000 names, from a clock that was 1.8 s ahead.
All 4,319 inserts into another keyspace got `Invalid`, and so did the `REVOKE` and the `DROP ROLE` that would have ended it.

**Cause.** Each name left a statement record. Those beyond 4,096 raised the floor of the whole cluster, whatever their age, and that floor refuses every older write and statement.

**Fix.** `StatementRecordEditor` folds the oldest records of the largest scopes into floors of those scopes. A scope is the tables, the types or the grants of one keyspace, so the role cannot block a `REVOKE` either.

**Options that lost.** Recording nothing for a statement that changes nothing would let a delayed `ADD` undo it, and creating and dropping tables overflows the records too.
Delaying a statement until its timestamp would make a fast client's statements time out, and a floor a few milliseconds old still refuses writes.

**Cost.** None on the path of a write. It needs protocol version 6. A role that may create or drop thousands of keyspaces or roles can still raise the cluster's floor.

**Tests.** `RoleIsolationTest.acceptsStatementAfterTenantHasExceededTheRecordLimit` and `refusesLateWriteWhoseTruncationWasReplacedByFloor`.
