# The migration guide left rows that the source had expired or deleted

Found by a model-run test that followed the guide literally. Rows inserted with a TTL stayed for ever as a key with nulls, which the
guide's comparison could not see. Late writes with event times as timestamps left rows that the source had deleted.

**Cause.** The copied primary key had no TTL. And writes with timestamps before the noted time went to both clusters, where they met
neither the source's tombstones, which a scan cannot read, nor the key's real timestamp.

**Fix.** A cutoff divides the writes by timestamp. Earlier ones reach Tutti only through the scan, which starts after the last of them,
so no uncopied tombstone can matter. The key gets the row's remaining TTL.

**Rejected.** Giving the key the timestamp of the row's oldest cell: if the row was deleted and updated after the cutoff, the key would
outlive that delete. One microsecond before the cutoff loses to every dual write, as it must.

**Cost.** With event times, the scan waits for the longest lateness. CQL cannot read a row's own TTL, so the application supplies it if no
column has it.

**Test.** `MigrationGuideTest` follows the steps. It fails if the key has no TTL, or if earlier writes go to both clusters.
