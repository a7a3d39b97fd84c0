# A lowered factor kept a file with a corrupt trailer

**Found by** a model-run test of disk faults, on three real nodes.

**How it showed.** A bit of an open file's trailer was flipped. After the factor was lowered to 1 and the node restarted, all 200 rows were lost.

**Cause.** The trailer, summary and root index were read only when a file was opened, so the scan before the cutover missed their damage.

**Fix.** Each local scan reads them again. If one is corrupt, the shard is compacted from the open files before the scan succeeds. That also covers the audit of an only copy, and a rebuild's only source.

**Cost.** Three further reads per file and scan, and a full compaction after such damage. The cutover waits for that compaction.

**Test.** `LoweredFactorTest.rewritesOpenFileWithCorruptTrailerBeforeItBecomesTheOnlyCopy`.
