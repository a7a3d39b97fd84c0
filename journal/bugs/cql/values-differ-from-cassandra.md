# Five results differed from Cassandra's

**Found by** a model-run comparison with Cassandra 5.0.9 on e44a114f. Each fix was compared with it again. None has a cost.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `WRITETIME` and `TTL` of a null field within a frozen value were not null | The term looked only at the cell | It evaluates the field first | `UserTypeTest.hasNoWritetimeOrTtlForNullFieldOfFrozenValue` |
| `min(writetime(u))` got `Invalid` if a field was null | The ordered encoding of a list refuses null items | `min` and `max` sort a null item first. Cassandra fails as soon as it compares one | `UserTypeTest.comparesTtlListsWithNullItems` |
| `SELECT *` put `"é"` after `z` | Cassandra compares the first byte of a name as signed, and the others as unsigned | The same order | `SelectorTest.ordersColumnNamesOutsideAsciiLikeCassandra` |
| `toJson` of a number of length zero gave `""` | Cassandra's functions take such a value for null, although `SELECT JSON` does not | `toJson` does too | `JsonTest.treatsEmptyValuesLikeCassandra` |
| `""` was accepted as a JSON `varint`, and gave an empty `boolean` | The decoder treated all types alike | It is refused, and gives `false` | The same |
