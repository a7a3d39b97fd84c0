# Rebuilds beside an absent node waited for each other

**Found by** two model-run tests, on real processes.

**How it showed.** Beside a dead joiner or an excluded node, the other replicas were replaced or damaged one after the other. The last rebuild never started, even after the absent node was gone.
Up to half of the QUORUM reads failed, although no row was lost.

**Cause.** A provisional rebuild supplied no snapshot until it had pulled all peers. The last replica could not be pulled until a source had let it discard.

**Fix.** A rebuild logs that it has every QUORUM write before it becomes provisional. From then on it is a source for other rebuilds, also after a restart.
A rebuild without that proof is still no source, since two replicas could then confirm each other without a write that both had lost.

**Rejected.** Refusing the replacement in `HolderSurvey` does not cover damage. Making a provisional rebuild whole would let watermarks pass a row that only the absent peer has imported.

**Cost.** One log sync before a rebuild becomes provisional.

**Tests.** `ProvisionalSourceTest`.
