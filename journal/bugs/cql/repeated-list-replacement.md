# A repeated list replacement doubled the list

**Found by** a model-run test of e44a114f.

**Symptom.** A batch replaced two lists. Its statements were repeated one by one with the same `USING TIMESTAMP`, and the second list then had its elements twice.

**Cause.** A replacement's paths held the operation's position in the request. An append to any list also turned every later replacement of the request into an append.

**Fix.** The paths of a replacement [depend only on its elements](../../design/list-paths.md#no-path-identifies-a-retry). The same change gives Cassandra's result for a batch that replaces a list and edits it by index, which [had differed](../../reviews/counters-test.md#open).

**Cost.** Two different replacements of one list in one batch are ordered by hash, and no longer as written. Timestamps from before the upgrade [keep their former paths](upgrade-doubles-replaced-list.md), and this bug with them.

**Tests.** `ListTest.addsNoDuplicateWhenReplacementIsRepeatedInAnotherRequest`, `keepsOrderOfAppendsAroundReplacementInBatch` and `editsStoredElementsInBatchThatAlsoReplacesList`, and the simulator's `EqualListWriteWorkload`.
