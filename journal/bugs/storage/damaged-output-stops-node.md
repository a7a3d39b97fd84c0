# A bad sector in an unfinished file stops the node

**Found** by a model-run tester, who failed random reads of a block device. It also shows on e44a114f. With clustering keys of 600 bytes, zeroing the start of a compaction's output made the node exit.

**Cause.** The writer reads long keys of the root index back from its output. A wrong checksum there threw `MalformedDataException`, which `CompactionPlanner` takes for a bug.

**Fix.** `FullKeyIndexBuilder` reports it as an `IOException`, like any other failure of the output. The compaction is then abandoned, and its inputs stay.

**Cost.** None on the path of a request. The compaction runs again.

**Test.** `FullKeyIndexBuilderTest`.
