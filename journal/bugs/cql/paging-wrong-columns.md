# A column change between two pages put values under the wrong names

Found by a model-run test of CQL: after `ALTER TABLE ADD` during a `SELECT *`, the Java driver 3.11 returned the artist as the title.

## Cause

It decodes every page by the first page's columns. Python's `column_names` also stay those of the first page, and gocql's `MapScan` takes
its names before it turns the page.

## Fix

The paging state ends with a checksum of the result's columns, after the bytes that b18cc03 reads. If they have changed, all drivers but
Java 4 and Node.js get `Invalid`, and must repeat the query. A state from b18cc03 is accepted unchecked, and b18cc03 checks none,
so the bug remains until the last node is upgraded.

The state of a table that was created again gets `Invalid` too. It got `ProtocolError`, on which Python closes the connection with all its requests.

## Test

`DriverSchemaChangeTest.refusesAPageWithOtherColumnsThanThePreviousOne`, `PagingTest.refusesDamagedAndForeignPagingStates`.
