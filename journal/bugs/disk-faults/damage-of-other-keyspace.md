# A damaged block made other keyspaces unavailable

**Found by** a model-run review of storage; confirmed in the simulator.

**How it showed.** After a block of a keyspace with three copies was damaged, an intact keyspace with one copy waited for `tutti trust-disk` in the same ranges.

**Cause.** A damage report named ranges but no tables, so every keyspace began a rebuild.

**Fix.** A block's report lists the file's tables from the block's lower bound to its last key, which is what the damage hides. Only their
keyspaces rebuild. A table that the metadata does not know yet counts for all keyspaces, as does a lost file, log or manifest.

**Cost.** None. Small tables can share a block, and the lower bound can lie in the preceding table.

**Test.** `StorageFaultTest.rebuildsOnlyTheKeyspaceOfDamagedBlock`.
