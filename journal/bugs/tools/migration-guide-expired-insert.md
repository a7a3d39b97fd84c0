# The migration guide made a row permanent whose INSERT had expired

**Found by** a model-run test that followed the [corrected guide](migration-guide-row-markers.md) literally.

**Symptom.** A row that had outlived its `INSERT` through a later `UPDATE` stayed in Tutti for ever as a key with nulls.

**Cause.** The guide took the row's TTL from a column that only `INSERT` sets, and read a null `TTL` as "no expiry". An expired
cell has a null `TTL` too.

**Fix.** A null value means that there is no live cell, and for that column no live `INSERT`, so neither is copied.

**Test.** `MigrationGuideTest`, row 7. It fails if the key is inserted.
