# The output of DESCRIBE could not be run after ALTER

**Found by** a model-run test of e44a114f.

**Symptom.** `CREATE TABLE` refuses a non-frozen column whose type has a non-frozen collection. `ALTER TABLE ADD` and `ALTER TYPE ADD` both created such a column, and its description then got `Invalid`.

**Cause.** Only `CREATE TABLE` had the check.

**Fix.** `ALTER TABLE ADD` has it too, as in Cassandra. Cassandra accepts the `ALTER TYPE`, and stored schemas may have such columns, so `DESCRIBE` shows their types' collections as frozen. A field is one cell either way.
Refusing the `ALTER TYPE` would have repaired no stored schema, and removing the check would have accepted a table that Cassandra refuses.

**Cost.** None. **Tests.** `UserTypeTest.refusesToAddNonFrozenColumnWithNonFrozenCollectionField` and `describesExecutableSchemaAfterCollectionIsAddedToTypeOfNonFrozenColumn`.
