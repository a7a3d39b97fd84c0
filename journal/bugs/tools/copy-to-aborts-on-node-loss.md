# COPY TO failed when one node of three died

Found by a model-run test of the shell: the export ended with "Unexpected error on channel".

**Cause.** Its `SELECT` was not marked idempotent, so the driver did not send the page's request to another node.

**Fix.** It is, as are the shell's `SELECT` and `DESCRIBE`. An export also tries each page up to five times, which covers timeouts.

**Cost.** A `COPY` without enough replicas fails 3 s later.

**Test.** `NodeLossRetryTest.exportContinuesOnOtherNodes`.
