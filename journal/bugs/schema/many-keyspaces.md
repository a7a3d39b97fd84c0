# Keyspaces with many ranges exhausted every heap

**Found by** a model-run test of limits. With 65,536 ranges and heaps of 1 GiB, the 17th keyspace stopped all nodes, also at each start.

**Cause.** A node keeps about 900 bytes per keyspace and replicated range, and only the count of 64 keyspaces bounded that.

**Fix.** `SchemaBudget` refuses a keyspace, or a higher factor, that takes this state above a quarter of the proposer's heap. The state also lost a map entry and two lists per range,
an estimated sixth, to give a stopped cluster room for `DROP KEYSPACE`. In one run, three nodes that b18cc03 could not start did start, serve and drop keyspaces.

**Cost.** Three nodes of 1 GiB accept 64 keyspaces of factor 3 with the default range count, and 4 with 65,536. A member with a smaller heap than the proposer, and the removal of nodes, are not checked.

**Test.** `SchemaBudgetTest`.
