# `trust-disk --all` failed for a node that was down

**Found by** an intermittent failure of `DiskProofTest`.

**How it showed.** Seconds after two of three nodes had restarted, the command exited with 1 because the third did not answer.

**Cause.** It calls the nodes that the status lists as up, and the status still listed the dead one.

**Fix.** After a failure, `--all` reads the status again and repeats its idempotent calls, for up to 20 s.

**Cost.** A node that is up but does not answer is reported after 20 s.

**Tests.** `DiskProofTest.servesByMarkersButWaitsForOverrideAfterReboot`, which failed in one of two full runs without the fix.
