# A retried line of COPY FROM overwrote a later line

Found by a model-run test of the shell that killed a node during an import: about 20 of 15,000 keys kept their earlier line.

**Cause.** The Java driver draws a default timestamp for each attempt.

**Fix.** Each line gets its timestamp once, from the session's monotonic generator. So the import can also repeat a write after a timeout.

**Test.** `NodeLossRetryTest.retriedLineDoesNotOverwriteALaterOne`.
