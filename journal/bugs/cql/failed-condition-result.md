# The result of a failed condition differed from Cassandra's

**Found by** a model-run comparison with Cassandra 5.0.9 on e44a114f.

**Symptom.** `IF version = 0 AND balance = 0` with a static `version` returned `[applied], version, balance`. Cassandra returns `balance` first, so a client that reads by index, as gocql's `ScanCAS` does, got swapped values.
Three more cases differed: a missing row in a partition with static values, the static columns of a batch, and the clustering key beside a static condition.

**Cause.** `ConditionalResult` had guessed Cassandra's rules from examples. They are:

- Each statement lists its regular columns before its static ones.
- Cassandra reads the tested columns, all static ones if a statement *with a condition* writes one, and all regular ones if *any* statement selects a row.
- A row exists for that read only if it has a marker or one of those columns.

**Fix.** `ConditionalResult` follows those rules. Of 3,600 random conditional statements and batches, 9 still differ.

**What remains.** All 9 test only static columns, in a partition whose first row has no marker and a later row has one. Cassandra shows that later row's key, with nulls.
Finding it takes a scan of unbounded length in every such request, also the successful ones, so it stays a listed difference. The flag and the tested values are right.

**Cost.** None. **Test.** `ConditionalStatementTest.respondsLikeCassandra`, with responses recorded from Cassandra.
