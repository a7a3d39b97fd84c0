# Metadata above 64 MiB reached no other node

**Found by** a model-run test of limits. With 70 MB of schema, a restarted node never caught up, and no node could join.

**Cause.** A snapshot is one response, and the transport drops messages above 64 MiB. Nothing bounded the schema's size.

**Fix.** `LargeResponses` lets the caller fetch any such response in parts of 1 MiB. `SchemaBudget` refuses tables, columns, types and comments that take the metadata above 1/24 of the proposer's heap.

**Cost.** A heap of 1 GiB accepts 42 MiB of metadata. Roles and range moves are not refused.

**Test.** `SimulationTest.deliversResponsesAboveMessageLimit`, `SchemaBudgetTest`.
