# A line that `SKIPROWS` skipped selected the dialect

**Found by** a model-run test of the shell, on real processes.

**Symptom.** With a quoted title line before rows in cqlsh's dialect, `COPY FROM` succeeded and stored their escapes as text.

**Cause.** The inference took the file's first line for the header, and cqlsh quotes no header.

**Fix.** It skips those lines too. Such a file is now refused as ambiguous unless `DIALECT` is named.

**Test.** `ShellExactnessTest.infersNoDialectFromSkippedLine`.
