# A conditional batch kept its write to a row that it deleted

**Found by** [a model-run comparison](../../reviews/counters-test.md#open) with Cassandra 5.0.9.

**Symptom.** After `DELETE FROM t WHERE k = 1 AND c = 5 IF v = 5; UPDATE t SET w = 1 WHERE k = 1 AND c = 5` in one batch, the row had `w`. In Cassandra, and in Tutti without the condition, it is gone.

**Cause.** Every tombstone of a conditional batch got the timestamp before that of its cells. Cassandra does that too, but only after it has merged each row, which drops the cells under a row's own tombstone.
So only the deletion of a range or a partition spares the batch's writes.

**Fix.** A row's tombstone has the batch's timestamp. **Cost.** The manual had listed the old result, so the changelog has an upgrade step.

**Test.** `ConditionalStatementTest.respondsLikeCassandra`.

## Two differences of the same comparison that stay

| Difference | Why it stays |
|---|---|
| Under `IF`, Cassandra takes a list for null if the conditions do not read its row or column | It then acknowledges `l = l - [1]` without removing anything. Copying that would lose a write |
| A counter's `decimal` clustering key, written as both 1 and 1.0, shows another spelling | Both spellings name one row, and either is valid. Cassandra's total was wrong in three of those cases |

## List indexes

The manual said that each index of a conditional statement refers to the list as it was before the statement. Both Tutti and Cassandra apply the statement's earlier operations first, so the manual was wrong, and was corrected.
