# COPY took its columns from an outdated schema

**Found by** a model-run test of the shell; the import by a model-run review of the fix.

**Symptom.** With `--host` cut off from its peers during `ALTER TABLE ADD`, `COPY TO` exited with 0 and a file without the new
column. An import without a header shifted values into the wrong columns, in rows whose last field was empty.

**Cause.** The driver reads the schema from one node, and sends the rows' requests to all.

**Fix.** If neither the statement nor the file names the columns, `SchemaCheck` first reads one row with `SELECT *` at the shell's
consistency level. Replicas refuse a read by an outdated schema, so a column of the result that the driver lacks ends the statement. Without a header their
order must match too, since the table may have been created again with another key.

**Cost.** One read. A role without `SELECT` must list the columns of a file without a header. At `ONE`, a cut-off node can still answer alone.

**Test.** `SchemaCheckTest`.
