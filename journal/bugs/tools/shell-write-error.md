# Commands exited with 0 when their output was lost

Found by a model-run test of the shell: `DESCRIBE KEYSPACE > schema.cql` on a full disk left an empty file and no message.

**Cause.** `PrintWriter` and `System.out` swallow write errors.

**Fix.** Both are checked after every command, and in the shell after every page and statement, so that a script stops before it
deletes what it could not print.

**Tests.** `TuttiCommandTest.failsIfItsOutputCannotBeWritten`, `ShellExactnessTest.stopsAScriptWhoseOutputCannotBeWritten`.
