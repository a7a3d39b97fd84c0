# COPY swapped columns with cqlsh if a table had a static column

Found by a model-run test of the shell: cqlsh's headerless export was imported with `name` and `track` exchanged.

**Cause.** The default order was the Java driver's, with static columns last. cqlsh sorts them by name among the others, and ignores a
header's names on import. `SELECT *` has them first.

**Fix.** Exports use cqlsh's order. A headerless import without a column list uses the order of its dialect, and is refused with the
possible lists if its possible writers disagree. The orders were confirmed with cqlsh 4.1.7 and DSBulk 1.10.0.

**Cost.** Tutti's own headerless export of such a table needs a column list to be imported, because earlier exports have the other order.

**Test.** `ShellExactnessTest.ordersStaticColumnsAsTheNamedWriterDoesOrRefuses`.
