# A catch-up over many deleted rows never ended

**Found by** a model-run test of replication on real nodes. The two faults of sessions were found by reading.

**How it showed.** 90 million rows of one partition were written and deleted while a node was down. After its return every pull timed
out after 5 s and started again, and both peers scanned for nobody.

**Cause.** A page was bounded by the bytes that it returned. One move of the scanner passed all shadowed or unselected rows.

**Fix.** A scanner can stop on the rows that it skips. After 2 MiB of them `ScopedScanner` pauses, and the page ends there, even without a
row. It never pauses between the fragments of a row. A receiver of b18cc03 takes an empty page for the last one, so only a request with
`acceptsEmptyPages` gets one. The receiver's comparison, compaction and the audit of an only copy count skipped rows in their slices too.

A receiver renews its session between slices of comparing rows and of verifying a copied file; the session used to expire after 10 s of
that. Read repairs may take three quarters of a source's sessions.

**Rejected.** Longer timeouts, which leave slices of any length. Sending a shadowed row as a position, since its tombstone may be outside the scope.

**Cost.** One round trip per 2 MiB of skipped rows, or 4 MiB within a partition that has sent some. The deleted elements of one
collection are [still](../limits/unbounded-skipping.md) skipped in one slice. `tutti verify` still scans a partition within one request.

**Tests.** `TransferTest`: `endsPageWithinDeletedRowsOnlyIfReceiverAcceptsEmptyPages`, `keepsSessionWhile...` and `reservesSessionForCatchUp`.
