# An ALTER KEYSPACE without effect needed no permission

**Found by** a model-run review of access.

**How it showed.** `ALTER KEYSPACE ks WITH durable_writes = true` succeeded for a role without rights, and on a system keyspace. Nothing was changed.

**Cause.** The statement has nothing to propose, and returned before the checks that every proposal passes.

**Fix.** It makes both checks. The other statements without effect, such as `IF EXISTS` forms, ignored table options and `IN ()`, already did.

**Test.** `AccessControlTest.refusesWhatAReaderMayNotDo`, with eleven such statements.
