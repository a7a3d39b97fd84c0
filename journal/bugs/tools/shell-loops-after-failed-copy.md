# The interactive shell looped after a failed `COPY FROM`

**Found by** a model-run test of the shell, on real processes.

**Symptom.** If the node died or the password changed during an import, the shell printed `cannot connect` without end, and ignored `EXIT`.

**Cause.** Such an import [closes the session](copy-duplicate-after-truncate.md), and the prompt reconnected to read the keyspace.

**Fix.** The prompt and completion read the closed session. There is no cost.

**Test.** `ShellSessionTest.promptsWithoutReconnecting`.
