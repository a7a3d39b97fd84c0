# A flipped bit in the manifest made a restore omit rows

**Found by** a model-run test of snapshots, on real processes.

**Symptom.** The restore exited with 0, with 16,500 or 0 of 20,000 rows.

**Cause.** The manifest had no checksum, and nothing checked that its parts cover all ranges.

**Fix.** The manifest has a CRC32C. Those of earlier releases have none, so the restore also checks that the parts cover all
ranges and, in format version 1, that every file has a known table and no more pages than counted.

**Cost.** A manifest can no longer be edited. Other damage to one of an earlier release, such as to a column id, is still not
detected.

**Test.** `ManifestTest`.
