# With a replica down, a compaction made reads behind expired rows take seconds

**Found by** a model-run test of quorums, with 300,000 expired rows in one partition, a grace period of 30 s and one node down.

**How it showed.** After `tutti compact` on one live node, a third of the reads at QUORUM took over 2 s. Each caused read repairs that did not end the difference. No answer was wrong.

**Cause.** While the watermark stands still, replicas omit dead atoms and compare the sum of their hashes. Compaction erases the value and the expiry time of an expired cell even above the watermark,
and the hash covered both. So equal replicas differed, and every read was repeated with all dead atoms.

**Fix.** The sum ignores both. It is only ever taken over atoms that are dead at the read's time, and the cell, kind, timestamp and HLC time still identify the write.
The coordinator asks for this by a flag in the command, once the cluster has enabled `HASHES_WITHOUT_EXPIRY`. Cached deletion summaries record which sum they hold.

**Rejected.** Changing the hash without a flag, which would make old and new replicas differ throughout a rolling upgrade, when a replica is always down. Erasing values only below the watermark, which
would keep a full disk from freeing space while a replica is absent.

**Cost.** The flag shares a byte with the direction of the read, and the hash is cheaper. The bug remains until the cluster speaks protocol version 6. A read that is repeated for a real difference still sees these cells differ.

**Tests.** `DeletedRowsTest.keepsHashOfExpiredCellWhoseValueCompactionErases` and `usesSummaryOnlyForItsKindOfHash`. On three real nodes, none of 376 reads then took over 0.6 s, and none caused a repair.
No test in CI shows that the coordinator sets the flag. A simulator scenario with one expired cell also passed with the feature disabled, for a reason that was not found, and was removed.
