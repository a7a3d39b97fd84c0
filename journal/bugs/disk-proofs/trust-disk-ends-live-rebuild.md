# `trust-disk` ended rebuilds whose peers were up

**Found by** a model-run test of replication, on real processes.

**Symptom.** The command was repeated during the first seconds of a replacement, or sent just after damage was found. The copy
became ready without up to 791 of 3,000 rows, and repair, convergence checks and snapshots trusted it.

**Cause.** A reachable peer that was not reported as whole counted as having nothing. A link has no report before its first round
or at another version, and a whole peer reports no flag while stale imports end. A rebuild past its snapshot could be ended at any
time, although it had yet to pull a reachable peer.

**Fix.** A replica that is filling or waits for its snapshot says so (`SourceFlags.NO_SOURCE`), and the override needs that from
every peer. Past the snapshot, every reachable peer that has rows must have been pulled.

**Cost.** The command has no effect on a rebuild until the peers have reported, which takes about a second. If all copies are lost
during an upgrade, the peers must be upgraded first.

**Test.** `TrustDiskTest`.
