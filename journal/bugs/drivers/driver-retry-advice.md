# "Let the driver retry" undid deletes

Found by a model-run test of the documents: a node died with likes in flight, the Java driver retried them, and 20 of 60 acknowledged
unlikes were undone.

**Cause.** The advice assumed that a retry keeps its default timestamp.

| Driver | Draws it | Known from |
|---|---|---|
| Java | Per attempt | The run above |
| gocql | Per frame, and so per attempt | Its source |
| Node.js | Once, but again for a batch whose retry changes the consistency level | Its source |
| Python | Once per execution, so only the application's own retry gets a new one | Its source |

**Fix.** The advice requires an explicit timestamp, which holds for every driver, and the example sets one.

**Test.** `NodeLossRetryTest.retriedWriteWithItsOwnTimestampDoesNotUndoALaterDelete` follows the advice. It fails without `USING TIMESTAMP`.
