# Rows of a finished import returned after `TRUNCATE`

**Found by** a model-run test of the shell, on real processes.

**Symptom.** The shell's packets to one node were lost for 6 s. `COPY FROM` and a later `TRUNCATE` succeeded, and then up to 20 of 61 rows returned.

**Cause.** The import completed those lines through other nodes. The kernel still retransmitted the first copies, even after the shell's exit.

**Fix.** The shell closes its connections with a reset, which discards unsent data, and does so as soon as an import has abandoned an attempt.

**What remains.** A copy that a proxy or the node's kernel already holds, and the retries of other clients. Like Cassandra, a node applies a write that arrives after a `TRUNCATE`,
whatever its timestamp. Refusing earlier timestamps would fail the first writes of every client whose clock is slightly behind, and any backdated import; that was not built.

**Cost.** One more login after such an import.

**Test.** `NodeLossRetryTest.importResetsConnectionWithAbandonedWrites`. `KnownIssuesTest.ignoresRepeatOfWriteFromBeforeTruncate`, an expected failure, shows what remains.
