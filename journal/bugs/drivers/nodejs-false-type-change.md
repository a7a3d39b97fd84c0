# Node.js was told of a type change after mere evictions

**Found by** a model-run test of drivers, with a statement cache of 16 KiB.

**How it showed.** After `ALTER TYPE ADD`, a statement that had been working again got "The types of the statement's bind variables have changed".

**Cause.** A retry counted as futile unless the `PREPARE` yielded the whole id. This driver keeps its id from before the added field, so every later eviction counted, and the 32nd was taken for an [endless retry](endless-reprepare.md).

**Fix.** A `PREPARE` that yields a key which the node did not know resets the count too.

**Test.** `DriverSchemaChangeTest.reportsNoChangeToNodeJsForRepeatedEvictionsAfterAnAddedField`.
