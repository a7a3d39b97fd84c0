# Three faults in a snapshot's export of logged batches

**Found by** a model's reading of the code, and shown on real nodes.

| How it showed | Cause | Fix | Test in `BatchSnapshotTest` |
|---|---|---|---|
| A snapshot was interrupted after its capture. A table was truncated, and a batch wrote it and a second table. The continued snapshot restored only the second row | The export saved the batch, and the restore had no table with the new id | A page with mutations requires the snapshot's tables in the latest schema, as a capture does | `exportsNoPartOfABatchThatFollowedATruncate` |
| With `--keyspace`, the files held 368 values of another keyspace | Each entry has all mutations of its batch | The export keeps only those of the snapshot's tables | `exportsNoRowOfATableOutsideTheSnapshot` |
| With a replication factor of 2 and a node down, a snapshot failed even without batches. It succeeds on 052ba24f | The export read at QUORUM, while a capture needs only replicas that intersect every quorum | The export reads at the internal level `INTERSECTION` | `exportsTheBatchesOfTwoReplicasWhileOneIsDown` |

**Rejected.** Leaving out a batch that followed the `TRUNCATE`: a node that had not yet adopted it may have captured the batch's other table.
Reading at ONE for two replicas: a replica whose disk is unconfirmed answers that level.
