# A long prepared statement was compiled on the loop after each schema change

**Found by** a model's reading of the code. It was not measured on real nodes.

**Cause.** `PREPARE` compiles a text above 4,096 characters on a worker. But the first execution after any schema change compiled it again on the shard's loop, at up to 1 µs per character.

**Fix.** That execution, or a batch with the statement, first has a worker compile it. A statement whose variables have changed their types is still compiled on the loop, on the way to its error.

**Cost.** A second cache lookup per execution, once a node has prepared such a long statement.

**Test.** `PreparedStatementTest.compilesLongStatementOffTheLoopAfterSchemaChange`.
