# A wrong paging state made the Python driver repeat other requests

**Found by** a model-run test on three healthy nodes.

**Symptom.** One thread asked for a second page with a changed `IN` list. Other threads of that session sent 2,540 increments, and 2,551 were counted.

**Cause.** The answer was `ProtocolError`, after which the Python driver closes the connection and repeats the requests that were in flight on it.

**Fix.** Every invalid paging state gets `Invalid`, a damaged one too, since applications take states from their own users. The remaining protocol errors need a frame that no driver sends.

**Cost.** Cassandra answers a damaged state with `ProtocolError`, so the error class differs.

**Test.** `PagingTest.refusesDamagedAndForeignPagingStates`.
