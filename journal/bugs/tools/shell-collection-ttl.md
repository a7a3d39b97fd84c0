# The shell failed on the TTLs of a collection

**Found by** a model-run test of the shell.

**Symptom.** `SELECT TTL(tags)` failed in the shell if an element of the set or map had no TTL.

**Cause.** The result is a list with null items, and the shell split it by the rules for stored collections, which have none.

**Fix.** `CompositeText` splits results itself, and prints such an item as `NULL`.

**Test.** `ValueTextTest.formatsNullItemsOfACollectionTtl`.
