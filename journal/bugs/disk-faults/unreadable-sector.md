# One unreadable sector prevented the start, without naming a file

**Found by** a model-run test of storage, with injected read errors on real nodes.

**How it showed.** EIO in an unused log segment, in one copy of a manifest or in a trailer ended the start with only `Input/output error`. The same
bytes overwritten with noise were repaired.

**Cause.** Recovery treated only checksum failures as damage, and read whole files.

**Fix.** The log, manifests, the mirrored files of `cluster/` and the metadata of sorted files are read through `SalvagingReader`: an unreadable
sector becomes zeros, and the checksums decide. That [destroyed intact data](read-error-deletes-files.md), and now holds only where another copy is intact or the sector is unused.
More than 64 in one read still end the start, since the device has then failed. Every read error names its file and position.

**Cost.** None without errors.

**Test.** `DamageTest.startsDespiteUnreadableSectorThatHoldsNothingUnique` and `reportsUnreadableTrailer`.
