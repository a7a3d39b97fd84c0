# A restore accepted a file with another's content

**Found by** a model-run test of snapshots that damaged one file at a time.

**How it showed.** After one file in `parts/` was overwritten with another, the restore exited with status 0 and lacked the rows of that part.

**Cause.** Each file's checksums were valid under any name. The same held for sorted files of equal size, and for the page files of format version 1.

**Fix.** A part now stores its name. Before it creates a table, the command also compares each part's files and ranges with the manifest, which covers older snapshots.
A sorted file must have the unique id that its name has, also when a later snapshot shares it. A page file must have the manifest's size, and the table and tokens of its name.

**Not detectable** in what earlier releases wrote: a part with the same files and overlapping ranges, and a sorted file of the same size that was saved as damaged, or has format version 1 and the same number.

**Cost.** None beyond the name.

**Tests.** `FormatCompatibilityTest.refusesSnapshotWithOverwrittenFile`, and the `PartCopyTest` cases for another part's view and another unique id.
