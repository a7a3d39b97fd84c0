# COPY FROM failed after a column's type changed in the same shell

Found by a model-run test of the shell: the second import ended in a `ClassCastException`.

**Cause.** The driver caches prepared statements by text, with their old types.

**Fix.** Each import refreshes the schema, prepares a unique text, and checks that the statement's types are those by which it parses.
An unexpected exception no longer ends an interactive session.

**Test.** `ShellExactnessTest.importsAgainAfterAColumnChangedItsType`.
