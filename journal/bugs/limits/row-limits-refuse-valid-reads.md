# The limits on a row's work refused valid reads

**Found by** a model-run test of [the fix that added those limits](selectors-block-loop.md), on a real node.

**How it showed.** `SELECT m[0], m[5], ...` with 200 keys of a map of 1,000 entries got `Invalid`. So did `SELECT JSON` of a list of 3,000 user-defined values, after `ALTER TYPE` had added 25 fields. e44a114f serves both.

**Cause.** The limits are multiples of the stored row, and three kinds of ordinary work were not proportional to it.

- Each element, slice or field selector serialized its whole column, and decoded the keys up to its own.
- Field names and absent fields come from the schema, and are not stored.
- A decimal was charged for its scale, although its JSON text only has an exponent.

**Fix.**

- The selectors of a row share a `RowValueCache`, with each serialized column and the offsets of its entries. A selector does a binary search, and copies only its result. This covers frozen and nested collections.
- Field names and omitted components count as input of the row, like the statement. Escapes still earn nothing, so nested `toJson` is refused as before.
- Formatting a decimal is charged by its length.

| Rejected option | Reason |
|---|---|
| Higher factors | 2,000 selectors need about 6,000 times the row, which is no bound |
| Search the row's cells for each selector | Cells have no index, so each selector still passes over the row. Frozen maps have no cells |
| Count only nested JSON text | The outer text would still exceed the limit on a row's work. `SELECT JSON toJson(v)` and map keys of a user-defined type would still be refused |

**Cost.** Every selected row clears one field, and a row with element selectors allocates two small hash maps and 4 bytes for each entry. Neither was measured.
The three reads of the script took 0.07 to 0.12 s on an overloaded machine. A role that can name a type with long field names can generate more JSON text for a row than before, up to the limits of e44a114f.

**What remains.** A statement that evaluates one large value more than about 100 times, or 15 times as JSON, is still refused. The changelog says so.

**Tests.** `StatementCostTest.selectsManyElementsOfEachRow`, `selectsEachFieldOfWideType`, `generatesJsonWhoseFieldsAreNotStored` and `generatesJsonOfDecimalsWithLargeScale`. All 12 cases fail without the fix.
